# Sessions between a peer and the leader

## Problem

Orders and reports cross a network that loses, delays and repeats, between processes that sleep, restart
and change places. Each kind of message could get its own answer to that: acknowledgements for results,
generations for deletes, time-outs for orders to start. Every such answer is a place for a bug, and the
public failures of similar stores are mostly there: a delete that outlives its master, a task that reports
twice.

## Options

These were weighed on paper. Only the third was built.

| Option | For | Against |
|---|---|---|
| A call with retries for each order and event | Familiar | Each handler must be safe against a late or repeated call, from any earlier leader |
| Every heartbeat carries the peer's whole state, and the leader repeats what it doesn't see | No sequence numbers | An order to delete has no state to compare with, so it needs generations all the same; and a finished map's report is kilobytes, four times a second |
| Numbered sessions, dropped at the first gap | One rule for all messages | A lost message costs a new session, with a reconciliation |

Over TCP a gap means a broken connection, which ends the session anyway, so the price of the third is
paid only in the simulator.

## What it replaced

The first plan had holders delete only on an order that names the copy's generation. A session does that job.
An order to delete is given after its record is committed, and is good only in the session that carried
it. A later leader learns of the copy through a later session, whose inventory is taken after the earlier
orders were done or dropped. No copy needs a generation, in the catalogue or on disk.

## Silence

A working peer reports every 250 ms and an idle one every second. There are two thresholds, because the
two mistakes cost different amounts. Starting a backup or moving a transfer for a peer that was only slow
wastes a fraction of a second of one slot, so that happens after 750 ms. Calling it away moves its
partitions and may move its seat, so that waits 1.75 s. Both were set by reasoning, and not tuned.
