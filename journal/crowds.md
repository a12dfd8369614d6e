# A leader with 4,000 peers, and a peer with nothing to do

`bench/coordinator` put real seats under 4,000 stand-ins. Other work kept the machine's 32 cores at a load
of 60 to 400 throughout, so we could not tell how much of any wait was ours.

## What broke, in order

| What happened | Change |
|---|---|
| At the first lost leader every peer asked seven seats and then strangers. The stand-ins ran out of their 20,000 files | One seat at a time, and turns to call on the leader |
| The leader halted in a sort whose comparator read the clock. The simulator's clock stands still in an action, so it could never show this | So does the real one now |
| By reading: 128 askers push the other seats out of a seat's address book | Members are never forgotten |
| With 359 MB live, the leader was resident in 1,135 MB | A young generation of 64 MB, and earlier collections. The largest heap since is 716 MB |
| A job's passes took most of the loop: each idle peer searched all waiting work, ten times a second | 100 peers a pass, and 16 vain searches a tick |
| A put was refused while peers took their turns at a new leader | It is held until they have had them |

## What is still wrong

- The 9,000-map job still cost the leader its office, four times in a minute. The last profile, taken before
  passes were cut to 100 peers, had `Backlog.nearby` first, and then encoding map outputs' locations.
- After a kill, the wait for a commit was 17 s, and 7,043 sessions broke where 4,000 had to.
- While puts of 2 million objects saturated the loop, the leader once dropped 11,000 sessions for silence
  within 40 s, and then recovered. We didn't find why. That fill took 12 minutes, two leaders were lost, and
  the stand-ins ran out of files.

Seats' messages share the I/O threads with every peer's handshake. A thread of their own is the next thing
to try, and a quiet machine the next place to measure.

## The idle peer

Resident memory of a laptop peer a minute after its start, one sample each:

| | MB |
|---|---|
| With the start-up cache, `-Xms24m` | 132 |
| With it, `-Xms8m` | 125 |
| With it, interpreter only | 118 |
| Without it, `-Xms24m` | 100 |
| **Without it, `-Xms8m`** | 95 |
| The same, without the command line's classes | 90 |

We had expected the cache to save memory, as it does when peers share a machine. Alone, a peer touches 46 MB
of it. Without it a start took 0.6 s longer. What is left is 27 MB of metaspace, 17 of heap, 7 each of symbols
and code, and 22 of mapped files, so 80 MB needs fewer classes. We didn't find where the 49 MB that stay after
a job are.
