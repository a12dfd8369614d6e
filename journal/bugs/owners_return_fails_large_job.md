# An owner's return failed a large job

**Found by** a model, as tester of owners and their PCs.

**How it showed.** Under `serve_while_busy`, a job that fitted only the large PCs failed once their owners were back.

**Cause.** A PC that only serves reported a memory allowance of 0. The leader then knew of no PC that was large enough, and let the small ones' refusals end the job.

**Fix.** A PC states its allowance whenever it may work at some time.

**Test.** `PolicyIT.hoursAllowancesAndServingAreFollowed`.

**Cost.** None known.
