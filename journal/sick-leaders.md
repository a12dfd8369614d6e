# Leaders that are half broken

Raft tests one thing: whether a majority hears the leader on connections that are already open. A leader passed that test
and was useless in three ways, and failed it while sound in a fourth.

## A wrong clock

A leader that was a year slow renewed certificates into the past, and next day six PCs of seven could not start. One that
was fast for 15 s dated every later file, because the catalogue kept the greatest time that it had seen.

Deposing a leader whose clock is off was the obvious cure, and was not built: it acts after the harm, and an office whose
clocks all differ could elect nobody. Every message between members now carries its sender's clock, and the leader dates
everything by the median. Of two in the middle it takes the one nearer the time last agreed, which makes one seat and one
standby enough. A wrong clock then only matters once it fails TLS, and that is the next case. New records are marked, so
they can take the catalogue's time back while old logs replay as they did.

A majority of wrong clocks still wins. For that, each PC refuses a renewal that is worse than what it has.

## No new connections

| Test | Why not, or why |
|---|---|
| Members connect afresh every few seconds (not built) | Several handshakes a second on the leader for ever, to be as quick |
| A client's complaint fells the leader (not built) | One analyst's firewall would do it |
| A complaint makes each member connect afresh (chosen) | Costs nothing until someone is waiting |

A swamped leader fails such a test too, and its successor would be swamped worse. What tells them apart is that a swamped
leader is still letting callers in, so the leader judges, and only after 2 s in which nobody has got through.

In TLS 1.3 the caller's handshake ends before its certificate has been checked, so the test waits for one byte. Without
that, a leader in 2099, which refuses everyone, would pass.

Ten PCs in network namespaces, 200 MB, on a loaded machine. Seconds for the first get after the fault, and a calm one:

| The leader | Before | Now | Calm |
|---|---|---|---|
| Takes no new connections | Never | 11.7 | 7.8 |
| Can't be reached by half of the PCs | It stayed, with 5 of 10 present | 4.1 | 3.9 |
| Has its clock in 2099 (seven PCs, a small file) | None in 40 | 6 | |

The simulator ends a third of its seeds with one of these two faults, unmended. With the median and the test switched
off, 13 of seeds 1 to 60 failed: 7 for a wrong date and 6 for a client that was never served. With them, none of 1,200 did.

## A long action

A member that was busy looked like one that was frozen. So a small cluster lost its leader to any action of 0.6 s, and a
large one had a patience of its own, of up to 16 s, which a frozen leader got too. No timeout serves both. The network thread
now sends pulses while the loop is late, and stops when the loop next runs, so a leader that has merely stopped beating is
not covered. The longer patience is gone, and so are the separate ways in which a large office searched for a leader and
repeated requests.

With 2,000 stand-ins and 108,000 objects at a load near 60, no leader changed through joins, puts, a job and an exodus.
Frozen leaders cost 2.6, 1.9 and 1.7 s, and killed ones 0.4 to 0.6. It has not been run at 4,000 peers on one core, nor on
machines that each run dozens of peers, where the 16 s had been needed: a process that gets no CPU for 2 s is still deposed.

## New addresses

When all PCs swapped addresses, every call reached a member, who proved its name and was hung up on for having the wrong
one. Noting the name was enough: a file could be read 5 s after the start. In a small office the new addresses may all be
unused ones, so a process that finds no leader also broadcasts. With nine PCs moved to unused addresses, a read took 5.9 s
after a restart, and 6.0 s when they moved while running. A broadcast goes only to a subnet in which a peer's numeric address is
remembered, so a cluster on loopback or on DNS names sends none. A running peer that loses its address closes and opens
again, since all its connections are dead anyway.

## In detail

### The broadcast

A process that finds no leader broadcasts `1?` and the authority's name over UDP, to the peers' port, on each of its own IPv4
subnets in which it remembers a peer's address. It does so after 3 s, and then at doubling gaps of up to a minute. A peer that
listens on all addresses answers `1!` and the same name, five times a second at most. The asker learns who
answered from the TLS handshake.
