# A standby that was shut down erased one of three copies of a name

**Found by** a model, as tester of the seats' fixes. With the other two disks lost, a file was gone, though that PC had its bytes.

**Cause.** Three PCs were counted at the acknowledgement, and not before a log was erased.

**Fix.** A member that leaves keeps its log while fewer than three other PCs have the catalogue.

**Test.** `AcknowledgementsTest.aStandbyThatIsOneOfOnlyThreePcsKeepsItsLogWhenItLeaves`.

**Cost.** That PC holds the files' keys while it is off.
