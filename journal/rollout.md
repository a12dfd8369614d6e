# Rolling out under systemd and Wine

The package had only been run by a test, as one account on one machine. We followed the manual on six Debian 12 containers, each with its own systemd 252, address and root folder and no Java.  The 32-core host was at a load of 30 to 120 from other work.

## Linux

The manual's commands worked as written. Living with the result showed more.

| Seen | Cause | Change |
|---|---|---|
| After a restart, a job failed on all six PCs with "access denied" in its own folder | A peer that restarts soon after a task starts a spare worker, and then deleted its scratch folder. Landlock's rule held the deleted folder, not its name. Local clusters don't confine, so no fault test could see it. | Clear first. `SecurityIT` has the case, and failed before the change. |
| At `--memory 32MB`, reducers ran out of memory in 3 jobs of 3, unless a large spare worker happened to take them | The heap had no room for a 22 MB chunk of output beside the merge | It has |
| Five PCs joined, and `peer list` showed none of them | A PC reports only once its owner has gone | They are listed as `joined` |
| A revoked peer restarted every 22 s, at 3 s of processor each time | The unit's growing pauses need systemd 254 | Exit status 4, which the unit doesn't restart |
| With every owner at work, no PC could join | The seats had vanished with the rest | The error says so, and the manual says how to keep a leader by day |

Reading the launcher for what else shares the peer's account, we closed two ways round Landlock without trying them: the JVM's attach socket, and native libraries that an owned PC's peer unpacked into the temporary folder that jobs share.

Owners returned 22 times to a PC with a worker, in two series. Tasks were gone in 56 to 466 ms. The peer was gone in 628 to 1,375 ms, and the service's private memory fell from 221 to 346 MB to at most 53 MB. Most took a second longer than their tasks. We think that is a seat waiting for a standby that so small an office lacks: the laptop, with no seat, had the two best times. All 13 risk jobs of those series matched a separate Python computation.

## Windows

We had Wine 8 and a Windows JDK 24, not 25, so the class files were relabelled for it. Wine lacks `GetAnycastIpAddressTable` and `ProcessPrng`, and both got stand-ins. Joining, a seat, the leadership, put, get, the risk job, a Streaming program, an owner's return (1.4 s) and draining then worked.

Wine is no witness for NTFS, so we also read the code against Windows's rules.

| Assumed | In fact | Change |
|---|---|---|
| A rename needs no sync, since NTFS journals it | The journal is written later, so a power cut could undo an acknowledged copy or a seat's new log | Sync a marker file after it |
| Libraries delete the DLLs that they unpack | A loaded DLL can't be deleted. Under Wine, a peer left 3.8 MB. | A folder for each run, removed afterwards |
| A script's children can be found | An orphan keeps its dead parent's id | A job object ends them with the worker |
| Arguments arrive as given | By default Java doesn't escape quotes in them | Its strict mode |
| A folder can be renamed before it is deleted | Not while a file in it is open | Delete it in place |

## In detail

### What has been run

| | |
|---|---|
| The package, founding, joining, the risk job, a job compiled against the API jar, and draining | Run by `PackageIT`, with five peers on different loopback addresses of one Linux machine |
| This page's Linux steps, with the unit and its account; the risk job while owners came and went; a reboot; an upgrade; an outside Maven project | Run once, outside the tests, on six Debian 12 containers on one machine, each with its own systemd, address and root folder. [The journal](rollout.md) has the figures. |
| Separate physical machines | Not run. Virtual ones ran [the Fleet](../docs/fleet.md). Seven ran this page's steps without systemd, [with owners, power cuts and an upgrade](outside-audit.md#runs-on-seven-machines). Nine ran up to 108 peers [through power cuts, partitions and replaced machines](outside-audit.md#its-runs-on-ten-machines) |
