# Waking PCs

## The problem

With 54% of the PCs off at night, a job waits for chunks that nobody present can give, and runs on under half of the cores. Keeping every PC on costs about 50 times the power of waking them.

## Whom

| Option | Verdict |
|---|---|
| Everyone, at each submit | A query of two seconds would start thousands of PCs |
| Everyone, at a set hour | Needs no deskfarm, and doesn't know whether the job is late or done |
| **A greedy cover of the missing chunks, and then by the time left** | Chosen |

A PC is taken to need 90 s, and is worth waking if it would then work as long. With `s` slots and `t` left, that is `s × (t / 90 s − 1)` slots in all, and never more than there are tasks.
The forecast came too late for this: in one modelled night there was none until 60% was mapped. So the pace so far stands in for it, from 30 s on.

The leader doesn't know which PCs can be woken, and logs nothing. It counts its calls, prefers those called least, and expects no more of a PC after three. A new leader starts afresh, which costs a few packets.

## How

- The packet goes to the sender's own subnet, and only if the sleeper's last address is there. Routers drop directed broadcasts, so the sender is a neighbour.
- A site's command is in one PC's own file. In the policy, it would let an administrator's profile run any program on every PC, outside a job's confinement.
- The sleeper's name and address reach it as variables. As arguments, a host that starts with a dash would be an option.
- Working hours go by each PC's clock, so the neighbour drops the call, and not the leader.

## Results

`tools/wake-check` has eight real peers in namespaces, with all five that store anything switched off. A job woke three, and committed in 13 s.
Reading its first run showed a mistake: the leader counted PCs towards the three that a write needs, where it should have counted disks.

In eight coarse nights of a twentieth of the company, waking took the median from 45 minutes to 36, and saved the first night. It gains no more since the links are the limit.
That formula wakes all that it can. The leader's own choice has been seen in one small night at full size: of 120 PCs, 28 were present until its calls were answered, and 45 at 90 s.

It is off by default, because it switches on other people's PCs.

## Beyond jobs

With three copies, more than a job can lack a holder. `AwaitedObjects` lists what a client's read or a group's unbuilt parity has found out of reach, and the same cover wakes their holders.
Parity asks for ten minutes in six hours. Otherwise one chunk in a dark site would have the rest of its group woken all night.

The leader's half passed its tests and did nothing for a user: on nine real peers, `get`, `put` and a job with a new script all gave up after 7 s. Replies now say that PCs are being woken, and the client then waits 200 s.
With eight of the nine off and 30 s to start, each of them woke two PCs and ended in 37 to 44 s. The price is that a read whose holders can't be woken fails that much later.

- A PC that was in use at its three calls, and switched off a minute later, wasn't called for 20 minutes. It is now called for as long as slots are wanted.
- A large input no longer waits 30 s to be judged: until then a slot is taken to map 200 MB/s.

**Sleeping again.** With a stand-in for logind, all eight peers without a seat let go 300 to 302 s after a job's commit. Each was then frozen, and none was called again in the next six minutes.

## In detail

The leader has PCs woken, 200 a second at most:

1. As few holders as bring into reach what a job, a read or new parity waits for, and enough PCs for three copies.
2. If a job needs over three minutes more: as many as would still find 90 s of work. If much of its kept state would have to be rebuilt: all, and its reduces wait for them.

A PC that isn't there in 90 s is called again.
