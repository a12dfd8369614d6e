# One small file put a column of names in doubt

**Found by** a model, as tester of tables. A day's file of three cars, one a `308`, stopped `ORDER BY model` on the whole table.

**Cause.** Each file decided alone whether its column was free text, and kept nothing by which files could be weighed.

**Fix.** A summary keeps how many more texts than numbers and dates each column has (`TextLeads`), and `Widening` adds those up over files and splits. Weighing by rows alone was rejected: a few notes in a large, nearly empty column would outweigh another file's amounts.

**Test.** `TypeLawsTest.namesOutweighNumbersOfOtherFilesAsTheyDoTheirOwn`.

**Cost.** One to five bytes for each of a file's first 500 columns, on every seat. Kinds are still counted file by file, since joining them would need their hashes on the seats. So names are still in doubt if no one file or split has over 32 kinds.
