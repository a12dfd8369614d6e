# Scripts outlived a worker and peer that were killed together

**Found by** a model, on reading its own fix to scripts' signals.

**How it showed.** After SIGKILL to both, as to every Java process on a PC, scripts ran on with nobody to end them.

**Cause.** Each of the two ends the scripts when the other dies. Scripts have sessions of their own, so no signal to a group reaches them. Only systemd's unit cleared up.

**Fix.** A worker keeps one shell, the `Undertaker`, told of its scripts' sessions and its own group. When its pipe closes, the shell kills their members.

**Test.** `WorkersTest.noScriptOutlivesAWorkerAndPeerThatAreKilledTogether`.

**Cost.** One idle shell for each worker that can start programs. A daemon that begins a session of its own still outlives such a double kill.

**On the way.** The kernel's signal on a parent's death reaches only the script, and not what it started.
