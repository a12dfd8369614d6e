# sync missed a writer behind a link

**Found by** a model, as tester of clients and connectors.

**How it showed.** The source had a link of another name to a file that an export held open. Its first rows replaced the day.

**Cause.** Open files were looked up by their last names.

**Fix.** They are looked up by device and inode, which covers hard links too.

**Test.** `WholeDaysIT.aWriterIsFoundBehindALink`.

**Cost.** One look at each file that any program has open for writing, and one more at each file that is sent.
