# Keeping jobs from the peer's key

Once the issuer's key was in the catalogue, a job on a seat could read it from the seat's log and make itself any analyst. The plan had been a second account for job code. We compared the options on paper, and built one.

| Option | What it needs |
|---|---|
| A second account | A peer that runs as root or has a `sudo` rule, and a group and modes for every file that the two pass back and forth. The peer could no longer kill its own tasks when the owner returns. |
| A mount namespace | Unprivileged user namespaces, which sites often switch off. |
| **Landlock** | Linux 5.19, and no rights at all. Chosen. |

Landlock binds a thread and its descendants, and a JVM has many threads before `main` runs, so a worker can't confine itself. The peer confines a throwaway thread, which starts the worker and ends.

It has only rules that allow. To close one folder we allow every sibling of each step of its path. The price is that a job can't make files directly in those steps. That is harmless for `/var/lib/deskfarm`, but would break jobs on a local cluster under `/tmp`, so local clusters don't confine.

## Where there is no Landlock

At first such a peer logged a warning and ran jobs anyway, seat or not. Under Wine we saw a Windows PC do that, and then lead the cluster.

| Option | Why not, or why |
|---|---|
| On Windows, a worker at low integrity, and a label on the key that forbids reading up | The right design, but we had no Windows on which to see it hold. Not built. |
| No tasks, ever | Most office PCs would only store. |
| **No tasks by default; `--unconfined` allows them, and bars the PC from a seat** | Chosen. A hostile job then gains a laptop's key, which [can't lead](who-signs.md#who-may-lead). |
