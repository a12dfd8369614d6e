# Bash's read joins lines that aren't UTF-8

**Not deskfarm's.** A plain pipeline [gives the same lines](../one-pc.md), and the manual says so.

**Found by** a model, as tester of the repairs to fixes.

**How it showed.** A `#!/bin/bash` mapper with a `while read` loop committed 2 of 4 records of a file in windows-1252. With `LC_ALL=C` in the script it commits 4.

**Cause.** Scripts get a UTF-8 locale, and without `--encoding` they get the file's bytes as they are. Bash takes a last `é` for the start of a longer character, and the newline for the rest of it.
It does the same outside deskfarm, under such a locale, and says nothing.

**Options, none tried.** The C locale for all scripts would change how R and `awk` count characters. Refusing lines that aren't UTF-8 would end jobs that pass such bytes through rightly.
Refusing only a line that ends inside a character, and only for a script that names Bash, would still end one that merely wraps `awk`.

**Test.** `ShellsTest.bashReadsAFileThatIsNotUtf8AsItDoesOnOnePc`, which runs both.
