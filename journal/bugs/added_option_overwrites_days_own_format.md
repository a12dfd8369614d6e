# An added option, or a new name, cost a day its own format

**Found by** a model, as tester of the clients.

**How it showed.** The nightly sync gained `--null NA`, and gave a day with its own `--date-format` the usual one. So did `--delete`, once the day's file had a new name. And part 2 of a correction was refused, since part 1 had been made.

**Cause.** [The first fix](nightly_sync_overwrites_days_own_options.md) asked whether any stored file, of any part, had all the options. It looked only at files of the same name.

**Fix.** `OwnOptions` asks that of each option, and of this part's files unless they are one day. A file that `--delete` would remove is asked too, if its day has a new one.

**Test.** `WholeDaysIT.alsoIfTheSyncGainsAnOptionOrTheDayANewName` and `aFoldersOptionsMayBeCorrectedInParts`, which failed before.

**Cost.** A correction that was interrupted, or whose part has one day, still needs `--drop-options`. A part in which every day has its own format is taken for a correction.
