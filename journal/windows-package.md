# The Windows package

The release left an administrator to find a JDK and WinSW, and to type `icacls` and `netsh` lines. Its service shared LocalService, which may
impersonate, with other services. Its DLLs were unpacked into writable folders, which AppLocker blocks.
We have no Windows, so each choice favours what Wine can run, and then what has the plainest documentation.

| Question | Chosen | Instead of |
|---|---|---|
| The service | A small JVM that speaks to the service manager, and runs `peer run` as its child | WinSW, a binary that our build can't fetch and whose two versions read the account differently. Or the caretaker itself as the service: one JVM fewer, but the log and the exit status of a revoked peer would have needed a second path |
| Its account | A virtual one, cut to one privilege | LocalService with a service SID. That is perhaps likelier to be allowed to ask about sessions, but is shared |
| The folder | One call that replaces the owner and all rights, before the key is written | `icacls`, which needs `/reset` to drop a stranger's entries, and opens the folder meanwhile |
| The DLLs | Taken out of the jar, and put beside `java.exe` | A property for each of five libraries in each kind of JVM. Only Snappy needs one, and reads it from the jar |
| The archive | A zip of the Linux package's contents | An MSI: `wixl` can't set rights or a service's SID, so it would need the same command |
| Arguments | Read again from `GetCommandLineW` | Quoting in the launcher, which would stop `java.exe` from expanding patterns but not from narrowing them to the code page |

`WTSEnumerateSessions` wants a right on each session. If it silently left out the owner's, the PC would have counted as free, so a list without the
console's session now counts as unknown. Whether a virtual account has that right is the first thing to try on a real PC.

Wine accepts rights and firewall rules without enforcing them, and its `sc.exe` lacks `sidtype`, `privs` and `config`. So the check shows
that the plumbing runs, and nothing about protection. There is no confinement.

The check's first run found that no task could start: workers had moved to Unix sockets since the last trial, and Wine 8 has none. Real Windows has them, but
there the link is now loopback TCP, with the same secret, so that what ships is what was run. Another local account can reach that port and spoil a worker's start.

Changed from reading alone: reparse points count as files, the listening backlog is 4,096, a rename of settings is retried, and Windows's statuses for
a missing program or a shutdown aren't blamed on the job.

## What Wine has shown

`tools/wine-check RUNTIME PYTHON FOLDER` builds the archive and runs three peers from it under Wine 8. It was run on Java 24,
with relabelled classes, and stands in for `Math.powExact`, and for two functions and three verbs of `sc.exe` that Wine lacks.

| | |
|---|---|
| It checks | Founding, joining, installing and removing the service, the risk job and query against Linux's answer, a Python job, patterns and accents in arguments, a script's memory cap, and that no DLL is unpacked |
| Run once by hand under Wine | `owner_command`, draining, a 0x1A byte, and unread input |
| Not run | Java 25; the folder for each release, and a switch; the service's account, privileges and restarts; whether the folder's rights and the firewall rules take effect; staying awake, which Wine refuses; junctions and deduplicated files; a shutdown; a power cut on NTFS |
| Not known | Whether the account may ask about sessions. If it may not, the log says "can't tell if the owner is here", and the PC needs an [`owner_command`](../docs/owners.md#a-sites-own-command) |
