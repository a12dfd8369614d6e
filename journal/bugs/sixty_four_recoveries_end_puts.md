# Every put was refused after the 64th recovery

**Found by** a model, as tester of the operator's tools. The message was that an object "isn't a new one of this put".

**Cause.** Each recovery skipped 2^22 of 2^28 leases.

**Fix.** A recovery skips one or two 256ths of what is left. By that sum, over 700,000 leases are left after a thousand.

**Test.** `ComingAndGoingTest.aPutWorksAfterManyRecoveries`. It fails with the fix taken out.

**Cost.** The first gap is one to two million leases instead of four.
