# What we take from Hadoop, volunteer computing and DHT stores

An office differs from a data centre in one way that decides nearly everything: machines leave all
the time, many at once, and almost all come back with their disks. Hadoop's behaviour below is from
its source and defaults of October 2024. The papers' figures are from their abstracts.

## Placement

| From | Their way | Ours |
|---|---|---|
| HDFS | One copy near the writer, two together on another rack. | Three machines and three switches: two copies on one switch leave together. We keep the idea of crossing the scarce link once. |
| DHash and other DHTs | A hash decides the holders, so a change of membership moves data. | A directory. It costs a replicated coordinator, and lets placement know floors, free space and absent copies. |
| Farsite, TotalRecall | Place and size redundancy by each machine's measured availability. | We record each PC's absence, and choose seats and [holders](habits.md) by it. |
| Copysets | Few distinct replica sets make a loss rarer and larger. | Not taken. It is built for about 1% failing at once, and maps want chunks spread evenly. |
| Glacier | Survives 60% correlated failure with erasure codes, at 11 times the storage. | Parity over copies at 4 to 5.5 times ([parity.md](parity.md)). Our absences end, so a rare wait is acceptable. |

## Repair

| From | Their way | Ours |
|---|---|---|
| HDFS | A node is dead after 630 s; its blocks are copied, and trimmed when it returns. | Away for three days before lost. Repairing every departure would copy the store several times a day. |
| HDFS | Five queues, last copies first, in one small class. | Kept. We also rank by whether parity or a rerun could give the bytes, and whether a job waits. |
| HDFS | Limits streams for each node, but not bytes. | Byte budgets for each port and each floor's link. |
| Ceph | Recovery and clients each have a reserved share. | Kept, with a share of their own for last copies. |
| Carbonite | Count returning copies again and never trim: 44% more traffic than ideal over a year. | Kept, but capped at six copies' worth, because our daily exodus would keep adding copies. |
| Blake and Rodrigues | Bandwidth, not disk, limits a store under churn. | Protection is built before the exodus. Repair can't outrun it. |
| HDFS-1972, HDFS-9107 | An old master's deletes met a new one's; a paused master declared live nodes dead. | Deletes die with their session, and a new or paused leader blames nobody ([reconciling.md](reconciling.md)). |
| HDFS | Safe mode waits for 99.9% of blocks. | We might never get there. Each peer's copies count as soon as that peer is reconciled. |

## Re-execution

| From | Their way | Ours |
|---|---|---|
| Hadoop | Map output has one copy, so a lost node's finished maps run again. Under churn the reruns are lost in turn. | A map is finished only with three copies. It runs again only when a reducer needs it and no copy has been reachable for a grace period. |
| MOON | Made Hadoop three times faster on desktops, with a few dedicated machines as anchors. | We take its distinction between kinds of data and kinds of outage. We have no anchors. |
| Spark's decommissioning | Copies shuffle data off a node that gives notice. | Nothing depends on notice: half of our departures give none. |
| Hadoop, Dask | Attempts have a retry limit, and Dask once counted planned shutdowns against it. | A departure is never a failure. Only a task's own errors count. |
| BOINC | Reissues work after a deadline of days, and takes results from untrusted hosts. | Hosts are authenticated, so one result is enough, and a silent peer is replaced in seconds. |
| Hadoop, LATE | Back up slow tasks; LATE picks those with the most time left. | Stragglers get a backup attempt, and the log names one winner. |
| Spark | If a rerun map's checksum differs, its consumers run again. | Kept: each reduce result carries a digest of the pieces that it read. |
