# The gateway couldn't list over 500,000 files

**Found by** a model, as tester.

**How it showed.** A listing ended with 412 after 501,000 keys, under any bucket name.

**Cause.** A bucket remembered each path as a string, and was closed at 500,000. One put may have a million files.

**Fix.** Paths are remembered as hashes, so three million fit the same memory. The message and the manual give that limit.

**Test.** `ViewsTest.aBucketRemembersAllOfTheLargestPut`

**Cost.** A larger tree must still be listed in parts.
