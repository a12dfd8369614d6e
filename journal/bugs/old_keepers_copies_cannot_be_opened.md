# During an upgrade, recovery passed over sound copies and took a stale one

**Found by** a model, as tester of the operator's tools.

**How it showed.** With the seats upgraded and the keepers not, `admin recover` called every current copy useless, took that of a laptop which had been off, and said "Recovered". An acknowledged put was gone, and the good copies were soon overwritten.

**Cause.** Two. An older keeper builds its copy's head without the lineage that a newer leader puts in each label, and opening demanded that the two be equal. And the command fell from a copy that didn't open to any other, without asking.

**Fix.** A head without a lineage is accepted. The next source is taken unasked only if it has every change of those that failed; otherwise the command stops and names the `--from` that would go on. A dry run now opens the copy too. The choice has moved to `SourceChoice`, where it can be tested without a cluster.

**Test.** `SealTest.aCopyOpensThoughAnOlderKeeperToldNoLineageButNotIfItToldAnother` and `SourceChoiceTest.aCopyThatDoesNotOpenGivesWayOnlyToOneThatHasItsChanges`. The tester's script, beside the last release, now finds both files.

**Cost.** A keeper that claims a later copy than it has now makes the administrator add `--from`. A dry run from a copy needs `authority.pem`.
