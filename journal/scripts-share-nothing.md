# Scripts share nothing

Hadoop's task is our process: we pack many splits into one task, by where they lie and by timing. Folders, numbers
and the process group belonged to our task or to the peer, so a script's answer depended on the packing, and its
accidents spread. Now a script can't tell how splits were packed, except under `--combine-files`, which says that
it doesn't care. `PackingTest` checks that. The options below were compared on paper, and none was timed.

| Question | Option | Why, or why not |
|---|---|---|
| What gets a process? | Each file's splits in a task, as before | Its line count and its start show the packing. |
| | **Each split** | Chosen. It costs an interpreter's start for each. |
| Its folders | Clear the task's after each process | A combiner runs while a mapper does, and an orphan of an earlier run knows the path. |
| | **New ones, with a random name** | Chosen. |
| Its process group | `posix_spawn`, within the peer's session | We would own a `Process`, its encodings and its descriptors, and need a recent C library to close those. |
| | **`setsid` before the command** | Chosen. The session also marks the script's family. Where Linux shares the processor by session, and not by cgroup, each script gets a share of its own. |
| The worker's group | The peer's | A kill of that group would leave scripts with nobody to end them, and a Java task's program could still signal the peer. |
| | **Its own, from the first task that can start programs** | Chosen. Jobs that only compute pay for no foreign call. |

The bugs: [folders](bugs/mappers_share_working_folder.md), [numbers](bugs/mappers_share_task_number.md),
[signals](bugs/script_exit_trap_stops_every_peer.md), [pipes](bugs/background_output_lost_on_quick_exit.md),
[shipped folders](bugs/shipped_folder_is_writable_and_shared.md),
[own copies](bugs/emptied_own_copy_of_shipped_file.md) and [leftovers](bugs/cleared_environment_hangs_task.md).
