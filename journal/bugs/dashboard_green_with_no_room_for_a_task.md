# "Tonight's input" was green when no PC had the memory for a task

**Found by** a model, reading promise against code.

**How it showed.** With every memory allowance under 1 GB, the panel said "In reach", and a job without `--memory` failed.

**Cause.** The page counted slots, and `status --json` didn't give the allowances.

**Fix.** Each peer there has `task_memory_bytes`. The panel is red unless a present PC with a slot allows the 2 GB that a script may need.

**Test.** `ServerTest.tonightIsRedWhileNoPcHasTheMemoryForADefaultTask`.

**Cost.** It is red too in an office of small PCs whose jobs all give `--memory`. The note says why.
