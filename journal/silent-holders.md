# How long a transfer waits for a silent peer

A sleeping PC leaves its sockets open and says nothing. Connections ping twice a second, and at first (`93b0e46`) every transfer gave up after 4 s of silence. That is more than half of what the 8 GB job should take, and one sleeper is in a quarter of the writes on 12 peers.

A shorter limit everywhere is wrong too. A peer that is only busy can miss three pings, and on three peers that would turn a slow put into a refused one.

So there are two limits. A write's first try, and a read that has another copy to go to, wait 1.5 s. A peer that fails so is only a suspect: it is avoided for 5 s while others will do, and tried again with the full 4 s when none will. Haste can waste a transfer but can't fail one. The limits are reasoned from the ping interval, not tuned on a storm.

## What went wrong

The test in which a target pauses for 3 s and no other exists hung until its time limit. After a failed send the writer read the stream once more, since a holder that refused said why and closed. With the long limit the whole connection had failed by then, so that read returned at once. With the short one the stream was still open: the target woke and waited for the rest of the object, the writer waited for its answer, and pings kept both patient. Now the writer closes a stream on its first failure, and a holder that refuses reads the object to its end before it says why. That wastes bytes only when placement has chosen a full disk.

## A peer that has heartbeats but takes no data

Repair remembered a failure for one object only, so each new object tried the same peer again. With protection checked beside such a PC, 7 of 600 seeds of the fault simulator failed; the three that we read still had 30 to 42 chunks unprotected two minutes after the faults ended.

Failures now count against the peer (`b51ece1`), and none of those 600 seeds fails. Failures that come together count once, and none counts if a source left meanwhile, or every storm would blame the peers that stayed. The peer rests and is tried again, since the cause may be a firewall rule that someone mends. The same commit stopped `fsck` from waiting for a copy that only such a peer could take; we didn't measure the two changes apart. A peer that can fetch but can't be reached by others is not caught: each fetch clears its record.

## Who verifies a read

The holder sends pieces straight from the file, and only the reader checks them, since it has to in any case. On damage the reader asks the holder to check its own copy. So no reader's word removes a copy, and `fsck` uses the same request.

## Where the CPU goes

Twelve peers in one JVM, on a machine that was fully loaded by other work, in the second round of three runs:

| Work | CPU-seconds |
|---|---|
| Store 360 map outputs, 1.13 GB, in three synced copies | 11.9 to 14.9 |
| Fetch all of them, as 24 reducers | 5.3 to 7.7 |

In a profile of a whole run, the kernel had 31% of the samples and the C2 compiler 21%; TLS's own library had 5%. No method of the transfer code stood out. Fewer bytes, fewer wake-ups and less to compile are the levers left.
