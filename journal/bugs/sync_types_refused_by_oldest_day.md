# sync --types was refused by the oldest day

**Found by** a model, as tester of clients and connectors.

**How it showed.** Nothing was stored if the first day lacked a column that later days had.

**Cause.** The names were checked against the first commit's files.

**Fix.** They are checked before any commit, against the headers of all files that are due, newest first, until each is found.

**Test.** `WholeDaysIT.typesMayNameAColumnThatOnlyLaterDaysHave`.

**Cost.** A misspelt name reads the start of every such file.
