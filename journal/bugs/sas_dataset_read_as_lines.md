# A SAS data set was read as lines

**Found by** a model, as tester of clients and connectors.

**How it showed.** A `.sas7bdat` in an input folder added 17 records.

**Cause.** It is mostly NULs and spaces, and its signature wasn't known.

**Fix.** `FileKind` knows SAS's data sets and transport files, and Access's databases.

**Test.** `DisguisedFilesTest.soAreTheFilesOfSasAndAccess`, on their first bytes. Only the data set was tried as a real file.

**Cost.** None.
