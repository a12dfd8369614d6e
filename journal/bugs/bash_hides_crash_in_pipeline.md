# Bash hides a crash in mid-pipeline

**Open.** Found by a model, as fixer of [its twin under `sh`](crash_in_pipeline_on_one_pc_commits_short.md). Shown on a worker, not on a cluster.

**How it showed.** `perl -e 'kill ILL => $$' | sort` gives status 0, an empty output and no complaint.

**Cause.** Bash mentions only the death of a pipeline's last program. A process that a signal kills makes no call that a seccomp filter could report.

A program that fails with status 1 in mid-pipeline is as silent, under any shell: `grep` gives the same for "no match".

**Why it is open.** Only its parent or a tracer learns of it. Tracing every script shuts out debuggers, and has cut writes short before. Forcing `pipefail` changes what correct scripts do. Neither was built.

**Test.** `DisturbancesTest.soIsACrashThatBashDoesNotMention`, expected to fail.
