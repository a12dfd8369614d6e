# When status 0 is not enough

[A program means what it means on one PC](one-pc.md), but that PC is a sound one. Testers showed correct scripts that committed short output because one PC slept, was full, killed a process or lacked a tool. Each exited with 0.

Some signs are surely the PC's doing. Others have two readings: "command not found" may be an optional step, and a subshell's status 1 may be `grep`'s answer.
0.3.0 failed sound jobs on such signs, and 0.4.0 excused them and committed short.

| Way | Verdict |
|---|---|
| Fail on the sign, with an option to allow it | Breaks scripts that are right on every PC |
| Believe it once a second PC agrees | Two PCs from one image lack the same tool. They also finish first, so they are the idle ones that get the retry |
| The worker fails, and the leader tells a later attempt which signs to accept | A second field, one more run, and failures in a sound job's figures |
| **The output comes with doubts, and the leader decides** | Chosen. Only this one was built |

## The leader's rule

This was the rule until 0.6.0, which [compares no outputs](doubts.md).

`SecondOpinions` drops a doubted output as it would an attempt that was given up, so the task prefers untried PCs. It believes one only if all of these hold.

- The task has run before, and no PC has given it fewer doubts, or as many and more records. A PC that gives two different outputs shows that the task is random, and then length proves nothing.
- Every PC that is at work on the job has finished something. The slow one may be the only one that really computes.
- Ten PCs have run this task, and ten of the witnesses: those that have run another with fewer doubts. If some PC has done better than another at one task, one such is among them.
- Once ten have agreed on a task, two PCs are enough for the next with the same doubts, or three if there are witnesses.
- In a small office all PCs are enough, with those that have only just left.

A task that awaits certain PCs runs on no other, and takes a slot from a job of the same or lower priority. If all witnesses have left, others try one of their tasks, which shows whether the doubt comes from the input. If it doesn't, the job waits for them.
The log has each winner's number of doubts, and whether its PC had done better than another, so a new leader knows those PCs too. A tool that only one PC of many has can still go unnoticed, if ten others answer before that one is asked.

The rule had grown three entries, each with its own copy of a task's case. It is now one verdict. `Opinion` compares two outputs, `DoubtedTask` keeps a task's, and `Witnesses` what each PC has shown. `FaultyPcsTest` draws offices, lacks, naps and changes of leader, and demands the whole output.

| Way to stop two faulty PCs from agreeing | Verdict |
|---|---|
| Count ten PCs that had these doubts of any task | Keeps two runs a task. But faulty and sound PCs may word their doubts alike and never meet at one task. Not built |
| Fail the job if equal doubts come with different outputs | Fails every random map that logs a warning. Not built |
| **Survey one whole task for each set of doubts, and prefer the longest output** | Chosen. The tasks that run before that survey ends may each run ten times, where they ran twice |

## Seeing a missing program that nobody complains of

| Way | Verdict |
|---|---|
| Trace every script's `execve` and `stat` | Slows all, and shuts out debuggers |
| Look the script's words up on each PC | Many words are programs by chance, and the first outputs count before any comparison |
| A link at the end of `PATH`, whose time of access shows a failed search | `command -v` trips it. It misses absolute paths, and `noatime` |
| **A seccomp filter that reports `exit_group` with 126 or 127** | Chosen, and the only one built. No other call waits, and it knows no wordings |

The filter now reports every status that means an error, since an interpreter gives 2 for a missing script. Each such exit is a doubt, up to eight for programs that could not start and eight for the others. We don't set `no_new_privs` for it, which would stop `sudo` and snaps in local clusters.
By reading, a signal that is caught in the moment of such an exit can fail the call, and glibc then ends the process by SIGSEGV.
A missing module exits with 1, as `grep` does, so it still needs its complaint.

## Seeing a crash that nobody mentions

| Way | Verdict |
|---|---|
| Force `pipefail`, or trace every script | Changes what correct scripts do, or shuts out debuggers |
| Have the filter report `wait4` or `execve` | A caught signal fails a call that waits for the listener, and shells catch SIGCHLD. Not built |
| **Have it report `set_tid_address`, and keep a descriptor of that process** | Chosen. The C library makes that call once, before any handler exists. Since Linux 6.15 the descriptor keeps the status |

Programs that use no C library aren't watched. Go's exit with 2 when they crash, which is seen anyway.

## Seeing a freeze

A gap in the clock also comes from load, and SIGCONT and the boot clock each show only one kind of freeze. So a thread waits in `epoll_pwait` with all signals blocked, which only what cuts a write can interrupt.

A Java task counts as having run a program if its worker has a child, or its children's page faults have risen. The risk job's tasks are not watched at all.
