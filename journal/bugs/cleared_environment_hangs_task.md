# A leftover with a cleared environment hung its task

**Found by** a model, as tester of the known issues. After `env -i sleep 300 &` the job was still running at 101 s.

**Cause.** A script's family was known only by an inherited variable.

**Fix.** A member is now known by its session, by that variable, or by having the script's pipe as its output or error.

**Test.** `ScriptAftermathTest.aLeftoverWithNoEnvironmentIsNotWaitedFor`, which was written as a known bug, and the
leftovers in `BrokenScriptsTest`.

**Cost.** A few more reads of `/proc`. A process that drops all three marks still escapes until its worker ends.
