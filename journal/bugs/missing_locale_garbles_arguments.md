# One missing locale garbled every accented argument

**Found by** a model, as tester of the clients.

**How it showed.** With `LC_TIME` naming a locale that is not installed, a job that picked "Müller" committed no lines, and two files got one name.

**Cause.** The launchers looked only at the character set. Java sets the whole locale at once, and falls back on ASCII if any part fails.

**Fix.** Both launchers source `tools/surroundings.sh`, which switches to C.UTF-8 if `locale` complains at all. `Main` refuses whatever is still garbled.

**Test.** `CommandEdgesIT.anAccentSurvivesALocaleThatIsNotInstalled`.

**Cost.** The checkout's launcher now always runs `locale`.
