# Two launchers handed a command to and fro

**Found by** a model, as tester of a change. After a switch, on a PC whose new release was cut short, no command ever ended.

**Cause.** The cut release's launcher fell back to the old one, which handed over to the office's release again.

**Fix.** It falls back only once, and then fails with the cause.

**Test.** `PackageIT.aReleaseThatIsCutShortSaysSoAndLetsAWholeOneRun`.

**Cost.** None.
