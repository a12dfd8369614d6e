# An editor's `.bak` file counted a day twice

**Found by** a model, as a tester.

**How it showed.** Queries read `claims.csv.bak` beside `claims.csv`.

**Cause.** Only `~` and Office's endings were known as backups.

**Fix.** `.bak` is hidden too, and so are `.orig` and `.save` after a file's own ending, and Emacs's `#name#`. Readers name what they leave out.

**Test.** `InputNamesTest.tellsDataFromWhatLiesBesideIt`.

**Cost.** Data with such a name must be named outright.
