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

**A third fix.** Parity still stayed wrong if the bad copy went before it was ever compared, or if the leader changed between the holder's report and its record.
Both fixes so far looked for the cause, so this one looks at the result. A holder's answer to `verify` now has an algebraic signature too: the XOR of its
block's runs of eight bytes. That is linear, so a group's signatures obey the same Reed-Solomon sums as its blocks. The audit reads a group's chunks and parity together, and
the leader checks the sums (`ParityAudit`). If they fail, every chunk is first tried with its key, since the parity may be the one that is right, and two minutes later the group is doubted.
That also finds copies that are all wrong alike, and rebuilds them from parity.

| Option | Verdict |
|---|---|
| Doubt the parity whenever a copy is lost before its first comparison | It needs a logged mark for each chunk, and one lost disk would regroup thousands |
| Compute the parity again and compare | Moves 32 chunks for each check |
| Signatures | Chosen: 8 bytes for each reading. The audit's pass is longer by the parity's share of the objects |

`CopyAuditTest` has both cases, and `ParityTest` checks the signature of real parity.

**What remains.** Wrong parity counts until the audit comes to it. A rebuild from it fails its checks, and gives no wrong bytes.
