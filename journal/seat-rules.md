# The seats' rules, with their numbers

[The manual](../docs/coordinator.md) gives what an administrator sees. These are the finer rules and the full measurements as of `c6846df`.

## Moving seats

- A standby is promoted when a seat's connection breaks, when it gives notice, when it has been
  silent for 0.7 s, or when its disk has not finished a sync for 10 s. The old seat is removed
  first, so that a move never raises the quorum.
  Then another peer is invited to stand by.
- A seat that no standby can take stays vacant, with two exceptions. A peer whose log is of no
  use leaves and joins again. And when no present peer is left to invite, the seats shrink to five until peers return.
- Newcomers are chosen to share as little as possible with the others: machine first, then switch,
  then floor. Among equals, PCs that tend to stay come first. At most every 30 s, one working member
  is moved if that improves the spread: it becomes a standby, and then the better standby is promoted.
- A PC that is set aside for computing wrongly gives up leading, and any place that a sound PC can take.
- Every change of members waits until a majority of its seats has answered a beat sent after it was planned.
- A peer that is no longer a member erases its log as soon as it hears so.

Seats move within a second, so people who leave one after another stop nothing. Losing a majority at one instant does, until enough of those PCs return.
With nine seats, no four PCs can do that. If a random 30% lose power together, or stay off after a dark night, the chance is 10%; with 10% it is 0.1%.
If one of two floors goes dark, it is a half. Seats on PCs that stay on, in three places, are the cure ([the measurements](mornings.md#seats)).

A member keeps its latest snapshot in memory beside the live state. It takes one on its deciding
thread when the log has grown by 4,096 entries and by an eighth of the last snapshot's size, and at
every 32,768th entry.

## Failover

The leader sends each member a beat ten times a second, and no beat waits for a disk. A member gives
up on the leader at once if the connection breaks or the leader resigns, and otherwise after 0.6 s of
silence (up to 2 s if beats have lately been late). A pre-vote keeps one impatient member from
unseating a leader. A leader that hears from no majority for 2.5 s steps down.

A member whose deciding thread is busy is not silent: its network thread sends pulses in place of the late beats or
echoes, for up to 15 s. So a long request, a snapshot or a backlog moves no seat and fells no leader. A process that gets
no CPU at all can't be told from a frozen one, and loses the lead within 2 s.

Every peer and client remembers the seats and up to 128 peers. To find the leader it asks all the
seats at once, and then the others in turn. Whoever was asked tells the asker as soon as a new leader
is known. Requests carry an id and are repeated until they are answered.

### A leader that can't be reached

A leader's old connections may work while new ones fail, as after a change to its firewall or its clock.
Whoever gets no answer from it tells the other seats.

| Evidence | The leader gives up its place when |
|---|---|
| Each member that is told tries a new connection, for 2 s. If one fails, the leader has the others try | Most fail, and at least two; and nobody has opened one for 2 s |
| Members pass on the names of the peers that complain | A quarter of the peers, and at least two, have not reached it for 2 s; and no peer has newly connected meanwhile. At most once a minute |

A leader that is only swamped goes on letting callers in, so it meets neither condition.

### Addresses

Addresses are hints. Whichever peer answers at a remembered address is noted under its own name. A process
that has found no leader for 3 s also asks by [UDP broadcast](../docs/formats/connections.md). Every 30 s the leader calls on
the peers that it remembers. A running peer whose address changes starts again at the new one, within 5 s.

So an office finds itself after any change of addresses within its subnets, provided that its subnets are
still linked by one remembered address. For a move to new subnets, join the desktops with DNS names.

### Clocks

No timeout, lease or expiry of data depends on a wall clock. Files, jobs, tokens and certificates are dated by the
median of the members' clocks, or by the leader's own if that is within a minute of it. A member whose clock is
10 minutes out says so in its log. A PC takes a renewed certificate only if it has begun and ends later than the
old one. A PC whose clock is over a year out can't open connections, and says why.

## In a large office

Thousands of TLS handshakes cost a seat seconds, so whatever all the peers do at once
is spread out. Clients are not slowed. [Scheduling](../docs/scheduling.md#in-a-large-office) changes too. The leader
publishes their number *n* to two digits: at once when it has changed by over a quarter, and otherwise within 30 s.

| With *n* peers | Rule | At 4,000 |
|---|---|---|
| Finding a leader | A peer asks 100/(100+*n*) of the seats, and at least one. It asks nobody else for 250+*n* ms | One seat a second |
| Calling on a new one | Each picks a moment within *n* ms. The leader takes no absence for a loss until half as long again has passed, nor for up to 30 s while they keep coming and under 80% are in | 4 s |
| A working peer's heartbeat | 250 ms for each full 250 peers, from 250 ms to 1 s | 1 s |
| An idle peer's heartbeat | *n*/2 ms, from 1 s to 2 s | 2 s |
| Scheduling | Peers are dealt with 100 at a time. A job is reviewed every *n*/10 ms, from 100 to 300 ms. At most 16 searches for other peers' work may come to nothing in each 100 ms | |
| The seats' patience with each other | *n* ms longer, up to 1 s | 1.6 s |
| Patience with a peer, and with a transfer | *n*/25 times the usual, from 1 to 4 | 4 times |
| Word of a silent peer | It goes at once to 256 peers in each 100 ms, and to the others with their next heartbeat. It is repeated until the peer has left, for at most 32 peers in each 100 ms | |
| Repeating a request | To a new leader, or after 2.5 s and 2*n* ms | 10.5 s |

A leader that is only slow keeps its seats and sessions: its beats overtake any backlog, and a peer that
hears nothing asks around without giving up its session.

## Restarts and doubtful disks

| What starts | What happens |
|---|---|
| A former seat, while a quorum lives | If no standby has taken its place, the leader commits one entry without it, and then it votes again. At a new address, or with a log that the leader knows to be old, it is removed and joins as a new member |
| A former seat, and no quorum answers for 1.2 s | Its log votes, so a dark office comes back in any order |
| An empty disk | It is a new member, if invited. Only `cluster init`, or a local cluster's first start, begins a history |
| A log with a torn tail | The unsynced tail is cut off |
| A log whose synced part is damaged | It never votes, but `admin recover` can use what precedes the damage |
| A disk restored from a backup | As a former seat. No seat votes for a log that ends before a commit which some desktop it has asked has seen. After a full stop, seats also wait up to 4 s for the newest log that is running, and skip to a term that an old disk can't have forgotten |
| A clone of a running peer's disk | Each member deals with one process per member id, and tells the other not to vote |

Peers and clients remember the newest commit that they have seen, and a leader whose history lacks it
refuses them. A peer saves that position within a second, and a client also when it exits.

Two cases are not covered:

- After a full stop, a majority may start without a commit, from disks that were restored from backups or
  had not yet received it. If nobody who holds or saw the commit is running, it is lost, and the loss is
  found only when someone who saw it returns.
- A clone and its original can both vote if no member that they ask hears them both, and either no quorum
  is alive or they claim one address.

## Keepers

Up to 12 peers without a log keep a [sealed copy](../docs/formats/seat.md#the-sealed-copy) of the catalogue: a snapshot, and every record since.
Laptops and `--no-seats` peers are keepers too. They are chosen to share as little as possible with the members and
each other, and a keeper that goes is replaced.

**A client hears of a change only once three keepers have synced it,** or half of them if there are fewer than five. So
every acknowledged put and every job reported as committed survives the loss of all seats and standbys. Other records
follow within a second. On 21 local peers at a load of 90, the wait took a rename from a median of 14 to 19 ms to 21 to 25.

| Limit | Effect |
|---|---|
| The keepers that have a change are destroyed with the members | It is lost. Normally all twelve have it within milliseconds |
| A keeper takes over a second to answer | It is not waited for until it answers promptly again. No answer to a client waits more than 2 s |
| Every peer is a member | There are no keepers, and a change lasts as long as one log that has it |

A new keeper is sent the seats' last snapshot, so the leader never pauses for one. Snapshots are spaced to take 2 MB/s,
unless fewer than three keepers are up to date.

## Measurements

`bench/coordinator` makes these on a 32-core virtual machine, with peers that it installs from the release package.

### A lost leader

`bench/coordinator failover`: 12 peers, and a client that renames a folder in a loop. The figure is its
longest wait, in ten trials each. The target is 3 s. Other work kept the machine at a load of up to 95.

| The leader is | Best | Median | Worst |
|---|---|---|---|
| killed | 0.10 s | 0.20 s | 1.5 s |
| frozen | 0.67 s | 1.3 s | 1.8 s |

With an older build, at a load of 160 to 280, one kill in ten took 3.1 s.

### 4,000 peers

`bench/coordinator office --one-core --trials 3`: 2,016,000 objects, and 12 real peers for the seats. **Each real peer is held
to one core**, its own. The stand-ins, a thousand to a process, share four more. They have real certificates, sockets and
sessions, but move no data, run no code and hold no seat. Each that rejoins has lost an object, so its whole inventory is compared.

| | Seconds | Share of the leader's core | Largest seat, MB resident | Longest wait for a commit |
|---|---|---|---|---|
| 4,000 join, within 30 s | 34 | 0.84 | 196 | 0.3 s |
| The objects are put, as fast as it will go | 586 | 0.99 | 851 | 2.3 s |
| Calm | 30 | 0.44 | 764 | 0.1 s |
| A job of 9,000 maps and 400 reduces, of 2 to 6 s each | 24 | 0.94 | 773 | 2.2 s |
| 3,000 leave, within a minute | 60 | 0.82 | 771 | 0.5 s |
| 3,000 rejoin, within a minute | 62 | 0.92 | 764 | 0.8 s |
| Leader killed, until all are back; three times | 8 to 14 | 0.73 to 0.93 | 637 | 0.4, 0.6, 0.7 s |
| Leader frozen, until all are back; three times | 9 to 11 | 0.64 to 0.65 | 637 | 2.0, 2.6, 2.6 s |
| Three seats killed, until replaced | 7.1 | 0.76 | 620 | 0.2 s |

The targets are 1 GB, one core, seats that move in seconds, and 3 s from a lost leader to the next commit. All are met in
this run. No session broke and no leader changed, except in the failovers.

That run was of 0.1.0. With today's seats, 2,000 stand-ins and 108,000 objects, on shared cores at a load near 60, the longest waits
were 0.4 to 0.6 s for a killed leader and 1.7 to 2.6 s for a frozen one. No failover was tried during the job or the exodus. [The journal](crowds.md) has the profile and the other runs, and
[the store](catalogue-snapshots.md#the-stores-cost-to-a-leader) the catalogue's own costs.

### An idle peer

`bench/coordinator idle --minutes 3`: a peer with no seat, in its own copy of the package, so that it shares
no page with another. CPU time is over a minute, on cores that other work kept busy. The targets are 80 MB and 0.5% of a
core. **The figures in bold miss them.**

| PSS, and share of a core | A minute after its start | Three minutes after a job |
|---|---|---|
| With `--no-owner` | 75 MB, 0.33% | **85 MB**, 0.33% |
| On a desktop, with [the caretaker](../docs/owners.md) | **106 MB**, **0.67%** | **117 MB**, 0.50% |
| The same, with an `owner_command` | **102 MB**, **1.4%** | **114 MB**, **1.4%** |

About 20 MB of each is the JVM's and the libraries' code, which the system can drop. The caretaker is 30 MB.
A stand-in answers for logind, and its time is not counted. [The journal](crowds.md#the-idle-peer) has the
rest of the profile, and the designs that were tried.

### The seats alone

In simulated time, with a toy state machine and 400 seeds each. A calm sync takes 1 ms. When saturated,
one sync in five takes up to 400 ms, and every loop stalls for up to 300 ms every few seconds. In a
storm, 20% of the peers leave or sleep in every 20 s, and another 30% go for good within 10 s; the
figure is the longest wait for a commit in its first minute.

| | Calm: median, worst | Saturated: median, worst |
|---|---|---|
| Leader crashes | 17 ms, 18 ms | 292 ms, 1.1 s |
| Leader gives notice | 17 ms, 18 ms | 242 ms, 1.5 s |
| Leader freezes | 598 ms, 666 ms | 884 ms, 2.2 s |
| Storm on 12 peers | 148 ms, 829 ms | 1.3 s, 2.7 s |
| Storm on 24 peers | 148 ms, 800 ms | 1.3 s, 3.1 s |

To repeat it, run `org.deskfarm.lab.seats.SeatsBenchmark 400` on the `lab` module's test classpath.

## In detail

### Timings in a large office

Timings grow with the number of peers, to spread out what they all do at once. Clients are not slowed.

| | 25 peers | 4,000 peers |
|---|---|---|
| Heartbeat: working; idle | 0.25 s; 1 s | 1 s; 2 s |
| Patience with a silent peer or transfer | The usual | Four times that |
| Patience with a silent leader | 0.6 s | 2 s |
| Peers call on a new leader within | 25 ms | 4 s |

### Restarts and doubtful disks

| What starts | What happens |
|---|---|
| A former seat | It votes again, or joins as a new member. A dark office comes back in any order |
| An empty disk | It is a new peer. Only `cluster init`, or a local cluster's first start, begins a history |
| A log with a torn tail | The unsynced tail is cut off |
| A log whose synced part is damaged | It never votes, but `admin recover` can use what precedes the damage |
| A disk restored from a backup | As a former seat. Nobody votes for a log that lacks a commit which a desktop that it asked has seen |
| A clone of a running peer's disk | Only one of the two votes |

## Finer rules and figures

[The manual](../docs/coordinator.md) has the common case. Figures that name no release may be from one before 0.4.0.

The coordinator keeps the list of files and runs the jobs. A few ordinary peers share its log through Raft ([MicroRaft](https://microraft.io) 0.9),
and their seats move by themselves as PCs come and go.

### Seats and standbys

A **seat** votes. A **standby** (a Raft learner) keeps the log without voting. Both are **members**.

| Peers that may hold a seat, present or away | Seats | Standbys |
|---|---|---|
| 1 or 2 | 1 | up to 1 |
| 3 or 4 | 3 | up to 1 |
| 5 to 8 | 5 | up to 2 |
| 9 to 15 | 7 | 2 |
| 16 or more | 9 | 2, and one for each 100 peers, up to 8 |

Changes and reads need a majority of the seats. Without one everything waits, and `deskfarm status` names the missing seats.

- A standby replaces a seat that leaves, is silent for 0.45 s (up to 2.1 s under load), [can't be called](../docs/store.md#a-pc-that-cant-be-called), or hasn't finished a sync for 10 s.
  While no standby is ready, such seats are given up, down to five, so that the rest stay a majority.
- New members are spread over machines, then [sites](../docs/places.md#a-floor-or-a-site-goes-dark) if there are three, then floors, then switches, and PCs that tend to stay come first.
- A former member erases its log, unless it is leaving and fewer than three other PCs have the catalogue. A PC whose disk takes no writes is not made a member.

People who leave one after another stop nothing. Losing a majority at one instant does, until enough of those PCs return.
With nine seats, the chance is 10% if a random 30% lose power together, so give seats to [PCs that stay on](mornings.md#seats).

#### A dark floor

Of two floors, one has most of the seats, and the office stops while it is dark. `status` names it as the `vital floor`. The cure is a **witness**: a PC in a third place that only holds a seat.

    deskfarm peer join TOKEN --witness

The token must be from `admin invite --seats`. Like any seat, a witness has every file's key, so lock it away.
With three or more floors, a witness's included, none keeps a majority if the others have enough desktops on to hold one.

### Failover

Members elect a new leader when its connection breaks, or after 0.6 to 2 s of silence. A leader that is only busy keeps
its place for up to 15 s. Peers and clients find the new one and repeat their requests.

Running tasks carry on meanwhile. The log says which peers had left, and how, so the new leader goes back to scheduling and repair as soon as all the others have found it.
If one left during the change, it waits 1.5 ms for each peer of the office before it schedules, and 2 s more before it repairs.

#### A starved leader

A leader whose PC runs it only in bursts, as when it swaps, gives up its place after about 7 s, and says so in its log. It must be stalled 30% of the time, and four times as much as half of the other seats, while it gets under half a core.
Waiting for a free core doesn't count, so load never does it. This is measured on Linux only.

#### A leader that can't be reached

A leader gives up its place if most members, or a quarter of the peers, can't open new connections to it for 2 s (8 s from 100 peers on), as after a change to its firewall.

#### Addresses and clocks

Every process remembers the seats and up to 128 peers, and after 3 s without a leader also asks by [UDP broadcast](../docs/formats/connections.md).
So an office survives any change of addresses while one remembered address links its subnets. For a move to new subnets, join the desktops with DNS names.

No lease or expiry of data depends on a wall clock. Dates come from the median of the members' clocks.
A PC whose clock is over a year out can't connect, and says why.

### In a large office

Timings grow with the number of peers. From 25 to 4,000, a working peer's heartbeat goes from 0.25 to 1 s, and patience with a silent peer grows fourfold. A leader with nothing to say beats less often, down to every 5 s at 10,000. Work and transfers go round a peer sooner: once it has missed three heartbeats, and is later than live peers have been, or after 2 s at most. Clients are not slowed.

Each peer also stays connected to one seat for each 150 peers, up to three. Those stand first in an election, so [a new leader](heirs.md) hears from everyone sooner.

### Restarts and doubtful disks

A dark office comes back in any order. An empty disk is a new peer. A log whose synced part is damaged never votes, and of a disk and its clone only one does.

Each PC keeps a [bookmark](../docs/formats/seat.md#the-bookmark) outside the peer's folder, of how far it has written its log. Leave it out of backups.
A log that was restored or cloned is known for a **copy**.
A copy votes once a leader lets it, or once all the other seats are on; `status` says which it waits for. If most seats were restored, and some PC has seen a commit that no log has any more, it names `admin recover` instead.

A folder that is moved to another disk or PC looks just like a restored one, and so does a log whose owner, mode or cache folder is changed. If the office has a leader without that seat, there is nothing to do.
Otherwise say that it is no backup, on its PC, and then start or restart the peer:

    deskfarm peer moved --folder DIR

Don't say that of a backup: the office could then answer without later puts. It is ignored if the bookmark shows a later log.

**Don't put a coordinating PC back to an image of its whole disk. Wipe its peer folder and join it again.** An image includes the bookmark, so the PC can't tell that it has forgotten changes.
Nor can a clone with the same network card, or a PC whose bookmark was lost as its log was restored. If most seats start from such disks while every PC that has or saw a later commit is off, they answer without that commit, and begin a **second history**. Then:

- Peers and clients that saw the commit don't follow them, keepers keep their copies, and no log that is known to have it is cut back.
- Seats that have no client's change of their own give way to a desktop that has more. They also stop answering if most keepers, and at least two, have more. If no leader is left, run `admin recover`, which loses nothing.
- If both histories have changes, neither gives way, and `admin recover` asks you to choose.

#### Keepers

Up to 12 other peers keep a [sealed copy](../docs/formats/seat.md#the-sealed-copy) of the catalogue.
If every peer is a member, there are no keepers. A new keeper's copy begins once a second member has been found to have the leader's catalogue, or after 5 s if none has.

When a PC that has led is revoked, the copies and tags that it sealed are sealed again. Recovery refuses any that remain, as on a PC that was off. If the revoked PC was only retired, add `--trust-revoked`.

#### When a client is told

A client hears of a change only once all of these have synced it:

- A majority of the seats.
- Three keepers, or half of them if there are fewer than five. A slow keeper is waited for, for up to 10 s. One that is silent for a second doesn't count.
- Three PCs in all, be they seats, standbys or keepers. **A put or a job's commit waits for the third however long it takes.**
  Other changes go ahead if every PC that answers has them.
- For a put where there are no keepers, every member that answers.

Before a put or a job commits, three PCs sync each chunk's [tag](recovery-rules.md#files-that-the-catalogue-lost). They are its holders, but another PC stands in for one that is away, suspected or a quarter of a second late, until three holders have the tag.
One of the three must be a holder. If no holder can write tags, the chunk is copied to a PC that stands in.
If no three PCs can, a put is refused after 45 s and can be resumed, and a job keeps running and names the PCs that it waits for.
Any other change is lost if all the PCs that have it are destroyed.

### Measurements

These are from a busy 32-core virtual machine. The journal has [the profiles](crowds.md), and [the finer rules and other runs](seat-rules.md).

`bench/coordinator failover`, on 12 peers, in ten trials: a client waits a median of 0.3 s (0.5 at worst) for a killed leader, and 0.9 s (1.5) for a frozen one. The target is 3 s.

#### 4,000 peers

`bench/coordinator office --one-core --trials 3`, on release 0.1.0, has 2 million objects, 12 real peers with one core each, and stand-ins that move no data.
The leader used 44% of its core when calm, and 94% in a job of 9,000 maps. No commit waited over 2.6 s, through 3,000 departures and failovers. The largest seat took 851 MB.

#### 10,000 peers

`bench/coordinator company --hosts 7` has 250 TB in 23 million objects, and plays the start of a job over all of it. In one run on ten shared cores, the leader held 1.2 GB and used 1.4 cores, and could fill only a quarter of the slots in two minutes.
Collections stopped it for up to 1.6 s. When it was killed, a commit waited 4.3 s, and all peers were back in 20 s. The targets are one core and 0.2 s.

#### An idle peer

`bench/coordinator idle --minutes 3`: PSS and share of a core, for a peer with no seat, on a busy machine. On a desktop it misses the targets of 117 MB and, at first, 0.7%. These figures are without its start-up cache, which adds 3 to 13 MB.

| | A minute after its start | Three minutes after a job |
|---|---|---|
| With `--no-owner` | 78 MB, 0.52% | 90 MB, 0.33% |
| On a desktop, with [the caretaker](../docs/owners.md) | 110 MB, 0.90% | 123 MB, 0.48% |
| The same, with an `owner_command` | 106 MB, 2.0% | 123 MB, 1.5% |
