# A replacement with other accents opened a closed part

**Found by** a model, as tester of rights and quotas.

**How it showed.** `put --replace` of a shared folder, from a copy that wrote one name's accent apart, opened that part.

**Cause.** Rights were carried over by exact spelling.

**Fix.** They are carried by [the one lookup](accented_pattern_kills_every_leader.md). `unshare` finds the trash and snapshots in either spelling too.

**Test.** `SpellingsTest.aClosedPartStaysClosedWhenItIsReplacedInAnotherSpelling`

**Cost.** None.
