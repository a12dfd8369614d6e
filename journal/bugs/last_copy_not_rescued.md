# A last copy was not rescued

**Found by** a model, as tester of the store. Holders died one by one, and the sixth death lost the file although seven
PCs stood empty.

**Cause.** The limit of six copies' worth charges for the copies of absent PCs, and it applied to last copies.

**Fix.** Last copies, of map output too, are exempt. Other copies stop 0.15 of a copy short of the limit, to leave room
for them.

**Test.** `RepairTest.aLastCopyIsRescuedHoweverManyDeadPeersAreListed`. It fails with the fix taken out.

**Cost.** The disks can pass six copies' worth, and there is a little less room for keeping things in reach by day.

**Wrong turns.** With the exemption alone, the office model's busy routine peaked at 6.010 copies, over its test's
bound. Stopping other copies 0.03 or 0.05 sooner gave 6.004 to 6.008, since trimming still began only at six. Moving
both by 0.05 gave 5.965 in one run and 6.007 in another; 0.15 gave 5.936. The test was not changed.
