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
| Separate physical machines | Not run. Virtual ones ran [the Fleet](earlier-results.md#the-fleet). Seven ran this page's steps without systemd, [with owners, power cuts and an upgrade](outside-audit.md#runs-on-seven-machines). Nine ran up to 108 peers [through power cuts, partitions and replaced machines](outside-audit.md#its-runs-on-ten-machines) |

## Finer rules and figures

[The manual](../docs/running-an-office.md) has the common case. Figures that name no release may be from one before 0.4.0.

This page takes you from the release package to a cluster of PCs. [Security](../docs/security.md) says what
each file and role can do, [owners](../docs/owners.md) when a PC is used, and [the office model](../docs/office-model.md)
whether you have enough PCs.

| Word | Meaning |
|---|---|
| Peer | deskfarm's program on one PC. It stores data, and runs as many tasks at once as it has slots |
| Seat | A peer that also holds the coordinator's log. Up to nine do, and one of them is the leader. Nothing works without a majority of them |
| Profile | A file with a person's credentials and some peers' addresses |
| Token | A secret with which PCs join |

### Install

`mvn package` builds `target/deskfarm-VERSION-SYSTEM.tar.gz`, about 90 MB, with this manual, the
Streaming examples and a Java runtime for the system that built it. [Windows](../docs/windows.md) has its own. On each Linux PC, as root:

    mkdir /opt/deskfarm && tar xzf deskfarm-*.tar.gz -C /opt/deskfarm --strip-components 1
    ln -s /opt/deskfarm/bin/deskfarm /usr/local/bin/
    deskfarm --version
    useradd --system deskfarm && install -d -o deskfarm -m 700 /var/lib/deskfarm
    cp /opt/deskfarm/service/deskfarm.service /etc/systemd/system/
    cp /opt/deskfarm/service/deskfarm.rules /etc/polkit-1/rules.d/

An analyst needs only the first three lines; the third makes a cache that speeds up each start.
Peers and analysts' PCs must reach the peers on TCP port 7420, and on UDP to find them after addresses change.
A PC runs tasks only if it can [confine them](../docs/security.md#confined-jobs), which takes Linux 6.2.

### Found the cluster

Once, on a desktop:

    sudo -u deskfarm deskfarm cluster init /tmp/admin --host pc-1.example.com \
        --floor 1 --switch 1a --disk 200GB --no-owner
    sudo mv /tmp/admin ~/admin && sudo chown -R "$USER" ~/admin
    sudo systemctl enable --now deskfarm
    export DESKFARM_PROFILE=~/admin/profile

| File | Keep it |
|---|---|
| `admin/profile` | On the administrator's own PC |
| `admin/authority.pem` | Offline, with a backup. `admin recover`, `cluster add-desktop` and `user add --admin` need it, beside the profile. So does the first change to users or invitations after a recovery from the holders alone. |

`--no-owner` keeps this peer running while you work at it. Delete the line `owner = none` from its
settings once others have joined: the first peer is then like any other. `cluster init` is the only
command that begins a history. A wiped PC, the first one too, joins again with a token.

### Add PCs

    deskfarm admin invite --seats --uses 40 --expires 8h > token

Then on each PC:

    sudo -u deskfarm deskfarm peer join - --desktop --floor 2 --switch 2c --disk 200GB < token
    sudo systemctl enable --now deskfarm

By default a token admits one PC within 24 hours; the most is 90 days. One of the 8 peers that it names must be running.
Pass it on standard input, since other accounts can see arguments. Storing a file takes three peers.

Joining again changes nothing. With a token from `admin invite --rejoin`, a re-imaged PC takes its old name,
unless a peer of that name is running. The old key is revoked.

A PC shows in `peer list` as `joined` until its owner first leaves it for a minute. `journalctl -u
deskfarm` there says why it stands aside.

Joining needs a leader, as every command does, and PCs vanish while they are in use. To have a leader by
day too, give seats to [a few dozen desktops](../docs/security.md#who-is-believed), and set [the policy](../docs/policy.md)
`serve_while_busy=seats`. Invite the rest without `--seats`. If a command finds no
leader although the seats are running, check that its PC can resolve their names and reach their port.

| Option of `peer join` | Meaning | Default |
|---|---|---|
| `--desktop` or `--laptop` | Only a desktop may hold a [seat](../docs/coordinator.md), and with it every file's key. To change it, [revoke and join again](#day-to-day). It needs a token made with `--seats`. | required |
| `--unconfined` | In place of those: like a laptop, but it runs jobs that can read its key. Without it, a PC that can't confine jobs only stores. | |
| `--witness` | In place of those: it only holds a seat, so that [either floor may go dark](../docs/places.md#a-floor-or-a-site-goes-dark). It needs no other option. | |
| `--site`, `--floor`, `--switch` | Copies and seats are spread over these. Only an office in [several buildings](../docs/places.md) needs sites | from [its subnet](../docs/places.md#subnets) |
| `--disk SIZE` | The most that it stores. It also leaves 10 GB of the disk free. | required |
| `--name` | Unique in the cluster | its host name |
| `--host` | Where others reach it: a DNS name, or an address that never changes | its present address |
| `--port`, `--listen` | Where it listens | 7420, all addresses |
| `--slots` | Tasks at once | its cores but one |
| `--no-owner` | Nobody works at it, so it never stands aside | |
| `--folder` | Its settings, key and data | `/var/lib/deskfarm` |

These go into `peer.properties` in the folder, which is read at each start; a key that it doesn't know
stops the peer. It also has the link
speeds that repair plans by: `port_bits_per_second` (1 Gb/s) and `trunk_bits_per_second` (20 Gb/s), unless [the policy](../docs/places.md#links) has them.

### Add people

    deskfarm user add ann                 writes ann.profile: hand it over, and delete your copy
    deskfarm user add dora --admin
    deskfarm user priority ann high       the highest that she may give a job; normal until then
    deskfarm user list
    deskfarm user revoke ann

Files, jobs and [rights](../docs/sharing.md) belong to a name, so someone who is added under a revoked name takes them over.

A profile names up to 32 peers, and each command refreshes `PROFILE.peers` beside it. The founder's
profile names only the first peer, so copy the two together, or add peers to its `peers` line.

For those who write Java jobs, this puts the package's `org.deskfarm:deskfarm-api` in the office's Maven repository:

    mvn deploy:deploy-file -Dfile=api/deskfarm-api-VERSION.jar -DpomFile=api/pom.xml -Durl=REPOSITORY

### Day to day

| Command | What it does |
|---|---|
| `peer list` | Each peer's state, place, address, seat, release and last sighting. Pick some by a pattern, `--floor`, `--switch`, `--invitation`, `--release`, `--state` or `--unseen 30d`. |
| `df` | Room used and left on each floor's present peers. Copies and parity count as used. |
| `peer drain NAME` | Gives the peer nothing new, waits until three other PCs have read all its data and found it sound and have its tags, revokes it, and prints "safe to wipe". It works on an absent peer too, from the other copies. All that an absent peer holds isn't known, so its drain waits until every file has three copies. If you interrupt it, the copying goes on; run it again to finish, or with `--cancel` to call it off. It is refused, with the megabytes that are lacking, unless the PCs that stay can hold three copies of everything in nine tenths of their room. |
| `peer revoke NAME` | For a lost or stolen PC: shuts it out, and repairs its copies at once. If it has the only copy in reach of something, or is absent while something has no copy, this needs `--force`; if it is present, another copy of all that it holds is read first, which `--force` skips. With `--yes`, it takes all that `peer list` would pick, 25 at a time. |
| `peer quarantine NAME`, `peer clear NAME` | [Stops a PC from computing](../docs/bad-memory.md), or lets it again |
| `admin uninvite NAME` | Cancels a token |
| `admin changes` | Who changed what |

Draining or revoking a seat is refused unless a majority of the seats is present, and can write, without it. A revoked
peer exits, its service stays stopped, and `peer list` shows it as lost. To bring the PC back, delete its `credentials.pem` and
join and start it again; its copies are found again if the rest of the folder was kept. Joining keeps the settings that have no option, erases any seat's log there, and refuses a folder that holds another cluster's data.

### Certificates and upgrades

A peer's or an analyst's certificate lasts a year. After three months a running peer renews it, and so
does an analyst's next command, or a running dashboard, if the profile can be written. One that has expired says so: revoke the
name, and join or add it again. The first peer's and administrators' certificates last 20 years.

[Upgrades](../docs/upgrades.md) have a page of their own.

### What has been run

No physical PCs have run these steps. The tests run them on one Linux machine. They were also run [on six Debian 12 containers with systemd](rollout.md),
and [on seven virtual machines without it](outside-audit.md#runs-on-seven-machines), through power cuts.

## A PC that starts after its token's peers have gone

One of the Fleet's peers crashed before its first greeting. It knew only the founder, which had been retired when it started again, and that network has no broadcast.
Remembering the seats at the join would not have helped, since the founder was then the only one. So a PC now gives its address when it enrols, and the leader calls one such PC a second until each has had a session.
A PC whose address has changed since, on a network with no broadcast, still needs a living peer in the `peers` line of its settings.
