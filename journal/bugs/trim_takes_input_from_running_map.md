# A spare copy was deleted under a task, which counted as its failure

**Found by** a model, as tester of the core. A lower disk allowance failed running maps, and their input was called
damaged. Output stayed exact.

**Cause.** A task reads its PC's own copy in place, and opens it only when it gets there.

**Fix.** From before it waits for a slot until it has computed, an attempt borrows the files of its input and its code. A copy that is ordered deleted stops counting at once, and is unlinked afterwards. If one went before the loan, the attempt ends with no result.

**Test.** `CopiesInUseTest` covers the store's part. The attempt's was shown on a real cluster, with the tester's script. The outside audit's `nights` forbids failed attempts again.

**Cost.** The room comes free only when the attempt has computed.

**Wrong turns.** A hard link in the task's folder would save that, but would let a confined job write to the store's
file. It was not built. The first fix let the attempt fail and ran it again without counting that. It overlooked the job's code, which a PC reads in place for the whole job. Either may explain the two attempts that failed in the fifth outside audit, whose logs are gone.
