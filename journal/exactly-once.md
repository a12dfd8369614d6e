# Exactly once, with maps that are made up as the job runs

## Problem

A map should cover chunks that one peer holds, and which peers are present changes by the second. So maps
can't be listed at submit, and two attempts may overlap without being the same task: a sleeper wakes with
splits {3, 9} done, while {3} and {9, 14} are running elsewhere. Maps may also be random, so a rerun can
send records to other reducers.

## Decision

The ledger (`Winners`) counts splits, not tasks. A map wins only if none of its splits is won. A reduce wins
only if the sum of the digests of the map outputs that it read equals the sum over the winning maps. All of
it is checked when a record is applied, so the scheduler can be as wrong as it likes.

Three choices inside that were weighed on paper:

- **A digest for each map, not for each piece.** Digests for 9,000 x 400 pieces are 29 MB in the log. The
  cipher already binds a piece to its object and section, and the log binds the object to its digest, so one
  number a map proves as much. The cost is that a rerun which differs anywhere voids every finished reduce.
- **A rerun replaces its winner; it doesn't first cancel it.** If the winner were cancelled when its copies
  went out of reach, reducers that had their pieces already would stop too, and a holder that came back a
  second later would be no use. The rerun takes the same splits, so that equal digests can be recognised.
- **The commit is part of applying the last win.** A separate record would cost one more synced round on
  every job.

## When to run a finished map again

Waiting for a holder to return is free if it returns soon, and a rerun costs what the map cost. Waiting as
long as the map took, then rerunning, is never worse than twice the better choice. That gives a grace period
of a second or so in a benchmark, and of minutes in an office, with no setting.

At first the period began when a reducer asked for the output. In storms on 24 peers, the job that the exodus
hit spent 8 to 10 s in its reduce phase against 2.5 s when calm, and up to 18 maps ran again. An output is often
out of reach well before anyone asks, because the reducers of the moment have their pieces already. So the
period now begins when the last copy goes. [storm.md](storm.md) has what a round of reruns still costs.

## Wrong guesses

Both were found by the fault simulator; see [simulator.md](simulator.md).

- Failures were counted for each task in the log, and the peers to avoid were kept in the leader's memory. A
  few failovers let one bad PC use up all four tries of a sound job (fixed in `0b04dbe`).
- The lists of retries and stragglers were drawn up ten times a second and trusted in between. A task won in
  that tenth of a second was started again, and counted as a finished map rerun (fixed in `d0036c5`).
