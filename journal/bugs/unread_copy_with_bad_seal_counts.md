# A copy that failed only its seal counted until it was read, and its parity stayed wrong

**Found by** a model, as the author of [the first fix](copy_that_fails_its_seal_counts.md), and shown by another, as fixer.

**How it showed.** Only in tests. One of four copies was given other bytes and good checksums, as an id that an earlier release used twice leaves them.

- Nobody read the file, and the copy still counted a quarter of an hour later. Repair could have made every later copy from it.
- It vouched for a trim, which left two sound copies.
- After a reader had found it, the chunk still could not be rebuilt from its parity.

**Cause.** Holders have no keys, so their scrub and their answer to `verify` go by checksums alone. Parity is a sum of whole files, and nothing linked it to the copy that was condemned.

**Fix.**

- A holder's answer to `verify` has its copy's digest. Copies that differ vouch for nothing (`Witnesses`). The leader then searches the tree and the trash for the object's key, and has each copy tried with it (`SealChecks`).
- Between jobs, `CopyAudit` has every chunk's copies read in that way, one chunk after another.
- The record that drops a copy which failed its seal also marks its group as doubted, so a new leader knows. The group is planned again as a broken one is: after its chunks have been read, and under new ids, so that wrong parity on an absent PC can't come back.

| Option | Verdict |
|---|---|
| Give holders the keys of all that they hold | A laptop could then read it all |
| Keep each object's digest in the catalogue | 8 bytes more for each object and a new format, and what is stored already has none |
| Compare before every copy and every sum | Two or three times the reading, for a put's protection too |

**Test.** `CopyAuditTest`, whose five cases all fail without the fix. `OrdersTest` checks the digest, and `DiskFaultsTest` the report of a failed seal.
On eight real peers, a forged copy that nobody read was replaced after five minutes, and the parity with it.

**Cost.** Between jobs each disk reads up to 1 MB/s more, and the leader sends up to 160 orders a second. A reading before a trim is hashed. A doubted group has no parity until it is built again.

**What remains.** Parity stays wrong if the bad copy goes before it is ever compared, if it is found at feature level 1, or if the leader changes between the holder's report and its record.
A rebuild from such parity fails its checks, and gives no wrong bytes. Copies that are all wrong alike are found only by a reader, and nothing could mend them.
`CopyAuditTest` has an expected failure for the first of the three.
