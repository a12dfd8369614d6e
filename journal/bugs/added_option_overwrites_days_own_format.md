# An added option, or a new name, cost a day its own format

**Found by** a model, as tester of the clients.

**How it showed.** The nightly sync gained `--null NA`, and gave a day with its own `--date-format` the usual one. So did `--delete`, once the day's file had a new name. And part 2 of a correction was refused, since part 1 had been made.

**Cause.** [The first fix](nightly_sync_overwrites_days_own_options.md) asked whether any stored file, of any part, had all the options. It looked only at files of the same name.

**Fix.** A file's stamp notes how far below the sync's top it lay. `OwnOptions` lets a value be overwritten only if all stored files are read alike, or if stamps show that syncs of this whole folder gave them their options. A file from a sync of a smaller folder always keeps its own. One that `--delete` would remove speaks for the new files of its day, or of its folder if it has no date.

**Test.** In `OwnOptionsIT`, from `alsoIfTheSyncGainsAnOptionOrTheDayANewName` to `anUndatedFolderKeepsItsOptionsUnderANewName`.

**Cost.** A correction needs `--drop-options` if the days were synced one by one, or if some have other options. So does its second part, or its repeat, if the files have changed or were stored by `put` or by 0.4.0. A release up to 0.4.0 doesn't know such a stamp, and compares the bytes.

**Wrong turns.** Asking option by option, of one part's files, overwrote a part whose days all had their own format, a day that was stored before the rest, and a type in a list that had grown. Going by which files were stored first fails once an added option has had the others stored again.
