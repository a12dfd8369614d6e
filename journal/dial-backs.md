# PCs that can't be called

## Problem

A peer opens its own connection to the leader, and repair has the target fetch. So a laptop behind a VPN passed every test that the leader made, and collected copies that no reader could get
([the bug](bugs/unreachable_laptops_count_as_copies.md)). Readers' complaints only made it a last choice, and for one peer in eight at most.

## Finding them

Only the last of these was built.

| Option | Verdict |
|---|---|
| Go by complaints | Data that nobody reads draws none, and a complaint can't tell a wall from a full disk |
| The leader dials each peer that says hello | It doubles the leader's handshakes at a failover, when it has least time. And a leader that can't call out would condemn everybody |
| Each peer asks another to call it back, and reports the result | Free for the leader, but laptops on one VPN would vouch for each other |
| **The leader has the group's members dial** | They are inside the office, spread over its floors, and share the handshakes |

One answer clears a peer. Three failures condemn it, from different floors so that a cut between floors condemns nobody, and only if its heartbeats never stopped, so that a nap doesn't.
A failure is the transport's own: a refusal, 5 s without a TCP connection, or 15 s without a handshake. A limit of 2 s would have been quicker, but cold JVMs on two cores can take that long.

A peer is dialled before it is let in, unless the log has it as present at that address. The first design let it in and dialled afterwards, but a firewall that drops packets takes 7 s to find, which is time enough to trim a good copy.
Waiting costs a returning PC up to 250 ms, and a failover nothing.

**A wrong guess:** that the members were enough as witnesses. In a test with three seats, two that couldn't call out condemned the third. Other peers now make up the three.

## What it then is

| Option | Verdict |
|---|---|
| Present, with a flag that placement, repair, tags and the scheduler each check | It could still compute. But four such laptops made a job take 4.7 to 6.9 s in place of 2.2 to 3.0, and each task would have to store three copies elsewhere |
| Away | Copies of an away PC count for three days |
| Away, and draining | Built first. The checker, parity, the limit on disk and the full list of holders all count copies by themselves, and each needed a rule |
| Lost | A firewall rule pushed to every PC would have every chunk called gone, and jobs fail that could have waited |
| **Away, and its copies are forgotten, except a chunk's last** | One record. Repair and `fsck` needed no change, and its inventory brings the copies back |

## Left

A chunk whose only copy is on such a PC waits, though the PC could send it out. A PC that only some can call is left to [the complaints](gray-failures.md).
