# `status` named private outputs

**Found by** a model, as tester of rights and quotas.

**How it showed.** While a PC was in quarantine, every analyst saw the paths of the outputs that it had worked on.

**Cause.** That list didn't depend on who asked.

**Fix.** Each path is left out unless the caller may see it. The job's number stays.

**Test.** `JobsTest.aQuarantineNamesAnOutputOnlyToThoseWhoMaySeeIt`

**Cost.** None.
