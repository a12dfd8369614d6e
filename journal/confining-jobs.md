# Keeping jobs from the peer's key

Once the issuer's key was in the catalogue, a job on a seat could read it from the seat's log and make itself any analyst. The plan had been a second account for job code. We compared the options on paper, and built one.

| Option | What it needs |
|---|---|
| A second account | A peer that runs as root or has a `sudo` rule, and a group and modes for every file that the two pass back and forth. The peer could no longer kill its own tasks when the owner returns. |
| A mount namespace | Unprivileged user namespaces, which sites often switch off. |
| **Landlock** | Linux 6.2, and no rights at all. Chosen. |

Landlock binds a thread and its descendants, and a JVM has many threads before `main` runs, so a worker can't confine itself.

| Who asks for it | Result |
|---|---|
| A throwaway thread of the peer, which starts the worker (the first release) | Free, and wrong. The JDK starts its process reaper from that thread, so a thread of the peer shared the job's domain, and a script could open `/proc/PEER/task/REAPER/mem`. Carriers of virtual threads could be born there too: in a harness, 761 to 1,106 of 2,000 of the process's own writes were then denied. |
| `setpriv --landlock-access`, or a starter in C | The first needs util-linux 2.40, which Debian 12 lacks; the second a native build for each processor. Not built. |
| One long-lived confined process that starts all workers | The peer would have no `Process` for a worker, so pipes, exit statuses and kills would need a protocol. Not built. |
| **A small JVM that confines its main thread and calls `execvp`** | Chosen. The worker keeps the starter's id and pipes. |

The starter costs 0.28 s for each worker, half of it the JVM's start and half the first foreign call. On a loaded machine, 20 starts took 10.2 s with the start-up cache and 12.8 s without. Workers are started ahead of their tasks, so a task seldom waits for it.

The starter runs unconfined for a moment, so the jar, the cache and the runtime are read-only to jobs, even where the peer's account owns them.

We had accepted Landlock's version 2 (Linux 5.19), which can't deny truncation: a job could empty the key and every copy. A seccomp filter could close that, but must list `truncate`, `O_TRUNC`, `openat2` and io_uring for each system call table. We require version 3 instead.

Both holes passed a test that only opened files. So the peer no longer trusts a version number: at each start a confined child attacks a decoy and the peer's memory, and must also succeed in writing to its own folder, so that a child that never ran proves nothing. The peer also makes itself non-dumpable.

It has only rules that allow. To close one folder we allow every sibling of each step of its path. The price is that a job can't make files directly in those steps. That is harmless for `/var/lib/deskfarm`, but would break jobs on a local cluster under `/tmp`, so local clusters don't confine.

Since then a job writes nowhere but in [its user's folders](bugs/confined_job_reaches_anothers_task.md), and the peer's folder is closed under [all its names](bugs/confined_job_opens_moved_folder.md).

## Where there is no Landlock

At first such a peer logged a warning and ran jobs anyway, seat or not. Under Wine we saw a Windows PC do that, and then lead the cluster.

| Option | Why not, or why |
|---|---|
| On Windows, a worker at low integrity, and a label on the key that forbids reading up | The right design, but we had no Windows on which to see it hold. Not built. |
| No tasks, ever | Most office PCs would only store. |
| **No tasks by default; `--unconfined` allows them, and bars the PC from a seat** | Chosen. A hostile job then gains a laptop's key, which [can't lead](who-signs.md#who-may-lead). |

## In detail

### Older kernels, and the test at each start

Older kernels don't count: their Landlock lets a job truncate any file.

At its first start [after a boot](starts-in-a-storm.md), a peer has a confined child try to read, write, truncate and delete a decoy beside its
key, and to open its memory. It offers slots only if all of that is refused.
