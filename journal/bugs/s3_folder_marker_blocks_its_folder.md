# An S3 folder marker blocked its folder

**Found by** a model, as tester.

**How it showed.** An empty object with a folder's name was stored as a file, and nothing below it could be.

**Cause.** Only markers that end in a slash were known.

**Fix.** An empty object with others below it is a marker too.

**Test.** `OddBucketsIT.anEmptyObjectWithAFoldersNameIsThatFolder`.

**Cost.** A marker that was stored while nothing was below it must still be removed with `rm`, as the refusal says.
