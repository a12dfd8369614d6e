# Thousands of empty gzip members crashed a put

**Found by** a model, as a tester.

**How it showed.** It ended in a `StackOverflowError`.

**Cause.** The JDK's reader calls itself at the end of each member.

**Fix.** `Gunzip` returns from that call, and loops. Shipped archives, which used the same reader, now use Commons Compress's.

**Test.** `SavedFilesTest.gzipMayHaveAnyNumberOfEmptyMembers`.
