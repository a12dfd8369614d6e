# The first run, which later versions are measured against

Commit `5909be2` (tag `first-run`) is the first that has both the whole job and its benchmark command:

    bench/risk

That generates 8 GB of claims (seed 1), puts them on 12 peers pinned to two cores each, runs the risk job in
about 360 maps once cold and three times warm, and checks each answer against DuckDB. The command and its last
line stay the same from version to version.

On a virtual machine with 32 AMD EPYC cores that ran nothing else, in three runs:

| Commit | Cold, s | Warm, s (median of three) | Put, s |
|---|---|---|---|
| `5909be2` | 16.36, 12.53, 12.12 | 7.14, 6.86, 7.51 | 21.4, 25.7, 19.7 |
| `75544a3`, run alternately with it | 10.28, 11.22, 6.97 | 4.82, 6.62, 4.53 | 15.1, 21.9, 26.4 |

Every answer was right. The machine's host had other tenants: its virtual cores waited 95 to 446 s in all in
each run of about 150 s, which is why the same commit's times differ by a half.

## How it came to work at the first try

The messages (`format/src/main/protobuf`) and the ports of `core` were written before any code that uses them,
and the parts were then built side by side. Two choices made that possible. The engine sees only files, so it
needed no network to be tested. And a peer asks the leader where to read and write with the same requests as a
client, so one transfer module serves both.

## Finer rules and figures

[The manual](../docs/local-cluster.md) has the common case. Figures that name no release may be from one before 0.4.0.

`deskfarm local` runs real peer processes on one Linux machine, with the same keys, TLS and synced
disks as in an office. It needs no root rights.

    ./deskfarm local up /tmp/office --peers 12
    export DESKFARM_PROFILE=/tmp/office/profile
    ./deskfarm status
    ./deskfarm local churn /tmp/office examples/traces/exodus.csv
    ./deskfarm local down /tmp/office

### Commands

| Command | What it does |
|---|---|
| `local up DIR --peers N [--sites N] [--floors F] [--slots S]` | Makes the cluster, or brings back every peer of the one in `DIR`, and waits until it is ready. |
| `local start DIR PEER` | Starts one stopped peer with the disk that it has. |
| `local churn DIR TRACE` | Plays a trace from now, and returns after its last event. |
| `local down DIR` | Kills every peer and task, frozen ones too. The data stays, unsynced writes included. |

There are 1 to 1,000 peers, named by their numbers from 0; storing a file takes three. The number
can't change later. Sites (default 1) and the floors of each (default 2) count from 1, and take equal runs of peers. Slots default to the machine's cores
divided by the peers, from 1 to 4. All are remembered. Each peer counts as a machine and a switch of
its own.

If a peer stops or isn't ready in time, `up` and `start` say why, stop what they started, and fail.

### The folder

| Path | What it holds |
|---|---|
| `profile` | An administrator's credentials and the peers' addresses |
| `peers/N/` | All of peer N's state. Delete it for an empty disk: the peer gets a new key, and joins as a new member. |
| `pids/N` | The id of peer N's process, which leads a session. Its tasks descend from it, in groups of their own. |
| `run/N` | Its `log` and its seat's bookmark, which outlast restarts and wipes |
| `authority.pem`, `cluster.properties` | The cluster's key, and its floors, slots and ports |

Deleting a majority of the seats' folders doesn't give a new cluster: `up` fails. `peers/N/peer.properties` is rewritten at each start.
Peers listen on 127.0.0.1, on random free ports, so several clusters can run at once.

### Churn traces

A trace is CSV with the header `at_s,peer,event`, sorted by time. The whole file is checked before
anything happens.

| Event | What happens to the peer and its tasks |
|---|---|
| `leave` | SIGTERM, then SIGKILL after two seconds, or at that peer's next event if sooner |
| `crash` | SIGKILL |
| `wipe` | SIGKILL, and its folder is deleted |
| `join` | It starts again. The trace doesn't wait for it. |
| `sleep`, `wake` | SIGSTOP and SIGCONT |
| `cut`, `heal` | It runs on, but no byte leaves or reaches it; then its connections flow again |
| `isolate`, `heal` | The same, but the peers that the row names still reach each other. Their other connections close at the heal |

In place of a peer, a row may name all those of a place: `floor:2`, or with sites `site:3` or `floor:3/1`. So `60,site:3,sleep` is a dark building.
Unlike a pulled cable, a cut still lets the kernel accept connections, and what was sent may arrive after the heal.
`examples/traces/` has `typical-hour.csv`, `exodus.csv`, `sleepers.csv` and `storm.csv`, for 12 peers.

### Cores, addresses and limits

For benchmarks and tests, write `DIR/tuning.properties` before `up`. It is read at each start of a
peer. `N.key` is for peer N, and a plain `key` is for all the others.

    version = 1
    0.prefix = ip netns exec pc0 taskset -c 0,1
    0.host = 10.1.0.10
    trunk_bits_per_second = 120000000

| Key | Meaning | Default |
|---|---|---|
| `prefix` | Words put before `java`. The command must `exec` it, and stay in the working folder. | none |
| `java_options` | More options for the peer's JVM | none |
| `host` | The address that the peer listens on and announces. The caller must be able to reach it. | 127.0.0.1 |
| `disk_allowance_bytes` | The most that the peer stores | 1 TB |
| `disk_reserve_bytes` | The free space that it leaves alone | 1 GB |
| `port_bits_per_second`, `trunk_bits_per_second` | The link speeds that it plans by. They don't cap any link. | 1 Gb/s, 20 Gb/s |

### The launcher

`./deskfarm` uses `JAVA_HOME` if that is a JDK 25 or later, and otherwise looks in the usual places. It rebuilds when a source file has changed, which takes about a minute on two cores.
Running peers keep the code that they started with.
