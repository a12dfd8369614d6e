# A put that was moved while it waited was acknowledged without tags

**Found by** a model that read the code, and shown in the simulator.

**How it showed.** A put waited for its tags, its folder was moved, and the leader changed. The next leader answered at once.

**Cause.** The wait looked the files up by their path, and took finding nothing for having nothing to do.

**Fix.** [The log lists the commits that lack tags](../confirmations.md), and their files are found by the commit's number.

**Test.** `ConfirmationsTest.aPutThatWaitsIsNeitherShownNorAnsweredByTheNextLeader`.
