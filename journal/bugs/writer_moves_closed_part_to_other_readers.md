# A writer's move opened a closed part

**Found by** a model, as tester of rights and quotas.

**How it showed.** A loader moved a year from a folder shared with everyone to one shared with a group. A part that was closed to everyone was then open to the group.

**Cause.** Readers before and after were compared only at the top of what moved.

**Fix.** They are compared wherever rights differ below it.

**Test.** `WritersTest.heOpensNoClosedPartByMovingItsFolder`, `WhoReadsTest`

**Cost.** An owner's move to a more open place is refused too, if her folder holds another's files.
