# A job printed the key that seals the seat's log

**Found by** a model, as tester of rights.

**How it showed.** An analyst's mapper ran the PC's `seat_key_command`.

**Cause.** Jobs have the peer's account, and could read all outside its folder that the command could.

**Fix.** The TPM is closed to jobs, as are the files that the command and its scripts name by full paths, if they are private or hold the key.
That search can miss, so the peer then runs the command confined. If it still prints a key, the PC runs no tasks (`KeySources`).

**Test.** `KeySourcesTest`.

**Cost.** The command runs twice at each start. A PC whose key server asks for no credential runs no tasks until it does.

**Not chosen.** Hiding the program alone passes the tester's script, and leaves its secret open. It would also make the trial prove nothing.

**Left.** No TPM was at hand. A command that fails when confined for some other reason, such as a write to `/tmp`, passes the trial.
