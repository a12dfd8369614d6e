# A desktop of the last release was chosen to found a catalogue that it couldn't read

**Found by** a model, as tester of the operator's tools.

**How it showed.** It crashed, and after a minute `admin recover` said only that it had stopped answering, though an upgraded desktop was on.

**Cause.** The founder was the first desktop by name. Peers didn't tell their release.

**Fix.** Each tells the highest feature level that it knows. The desktop with the highest founds, and it must know as much as the peer that holds the copy. If there is none, the command says which PC to upgrade.

**Test.** `SourceChoiceTest.aDesktopOfAnOlderReleaseFoundsOnlyWhatThatReleaseHoldsAndOnlyIfNoOtherCan`. The tester's script now recovers.

**Cost.** If only upgraded laptops have the newest copy, one desktop must be upgraded first, even where the catalogue is still at the old level.

**From 0.4.0** an office runs [one release at a time](../one-release.md), so the tests named here have gone.
