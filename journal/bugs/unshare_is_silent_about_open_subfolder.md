# `unshare` said nothing of an open folder below

**Found by** a model, as tester of rights and quotas.

**How it showed.** Bob still read and wrote a part through a group, after `unshare` of the whole had succeeded in silence.

**Cause.** It looked for other ways in only at the path itself.

**Fix.** It names the first place at or below the path that the user still reads, and through which names.

**Test.** `ClosuresTest.unsharingNamesAPartThatAGroupStillReads`

**Cost.** None.

**On the way.** The right itself stays. It is the group's, and other members need it.
