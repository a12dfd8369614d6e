# `get --table` ignored options that applied to no file

**Found by** a model, as tester of input files.

**How it showed.** `--decimal-mark , --skip-prefix Total` changed nothing in a file that was put with an encoding.

**Cause.** Only a submit made that check. It also passed an option if a file had another value for it, or was empty.

**Fix.** `OptionsInForce` says which options hold for a file. Readers use it, and a submit and a get refuse an option that holds for no file with any text.

**Test.** `OptionsInForceTest`, and `TablesIT.anOptionIsAppliedOrRefused`.

**Cost.** A job whose option every file overrules is now refused.
