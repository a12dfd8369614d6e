# Ids that outlive the log

An object's id is a lease from the log, and a serial. A restore or a recovery can put the log back, and then ids came again. New
bytes were taken for old ones, and a restored job, which keeps its key, could seal other text under the same AES-GCM key and nonce.

| Option | Verdict |
|---|---|
| Name the cluster in each store | Done, but it doesn't help after a restore |
| Compare the bytes of a write with the copy that is there | Done, as a backstop. An inventory still goes by ids alone |
| Skip past the highest lease on any disk | Misses absent PCs, and one stray file could use the leases up |
| Wider ids, wholly random | Changes every format and the catalogue's memory |
| Start each lease's serials at random | Chosen. Old ids stay valid |

A put draws its start. A job's attempts start from the leader's random mark, and not on a multiple of an attempt's span. Parity
starts from a hash of its chunks' ids, from feature level 2, since every seat must agree on it. Two writers with the same lease
and n objects between them overlap with a chance of about n in 2^35.

Garbage is still told by lease. So a recovery skips a random gap, and a lease that an inventory shows before the log has come to it
is logged as foreign: never opened, and never collected.

## Still open

- After a restore that nobody notices, forgotten objects on PCs that were absent until their lease came again are collected.
