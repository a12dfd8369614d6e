# Unfinished copies and editors' backups were read as data

**Found by** a model, as tester of clients and connectors, who left it as a lead.

**How it showed.** In a folder of input, WinSCP's `a.csv.filepart`, Hadoop's `a.csv._COPYING_` and an editor's `a.csv~` were read beside `a.csv`.

**Cause.** Only browsers' and Office's endings were known.

**Fix.** These are hidden too, so the job leaves them out and says so.

**Test.** `InputNamesTest.tellsDataFromWhatLiesBesideIt`.

**Cost.** Data under such a name must be named outright.
