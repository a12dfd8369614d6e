# A refusal named another's private output

**Found by** a model, as tester of rights and quotas.

**How it showed.** While Ann's job was writing `/hr/dismissals/mr-ash`, Bob's put below `/hr` was refused with that whole path.

**Cause.** Reservations were checked before rights, and named themselves to anyone.

**Fix.** They are checked last and from the top, and name the path only to those who may see it.

**Test.** `WritersTest.aRefusalNamesNoPrivateOutputOfARunningJob`

**Cost.** None.
