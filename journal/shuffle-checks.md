# Checking records while they are in the clear

## The problem

Office PCs have no ECC memory. Sealed objects are checked, but a worker held up to hundreds of megabytes of records that nothing checked: with version 0.1.0, 478 random bit flips in workers committed 17 wrong answers. The commit's digest proved which attempts a reduce had read, and not that it got their records.

## The design

Each record is hashed within 256 records of its emit, and the hashes are summed for each range. A sum doesn't care about order, so it holds through packing, sorting and merging. Each writer hashes the records again **after** it has encoded them, and seals the sum in the piece. The reduce hashes them **just before** the job sees them. [The format](../docs/formats/shuffle.md#checks) lists the checks.

- **A sum for each range,** not for the map, because a flipped range number changes no record.
- **Order is checked at the cursor,** because a flip in a sort's working memory changes no record either, and would cut a group in two. The same pass finds where groups start.
- **A combiner changes records,** so each fold adds the change in its total's hash to the expected sum. A total that was damaged leaves the sum wrong for good.
- **A reduce hashes once,** after the merge. Hashing each piece as it is decoded would name the faulty run at once, but would double the cost. Pieces are read again one by one only after a failure.
- **Hashing after the job has read a block** would cover the last few kilobytes too. It was rejected: a job that wrote into a text would then get healthy PCs set aside. For the same reason, input text that changes is the job's failure, and is retried.

## Measured

[The manual](../docs/bad-memory.md#what-can-slip-through) has the rate of wrong answers on real workers. A separate trial of the risk job, with workers of 218 MB, took 1,682 flips in 180 jobs: 40 jobs retried a task, and none failed or was wrong. An attempt that fails hides its other flips, so that flatters the rate a little. `BitFlipTest` flips bits in every array that a map or a reduce holds.

Hashing, the order check and the sums of decoded columns take about 2.5% of the engine's samples in the risk job.

Beyond the manual's list, a flip can slip through in the 256 records on either side of the job's own code. A piece that is damaged between its encoding and its sealing is caught, but only by its reader.

## In detail

### What must agree

| Between | What must agree |
|---|---|
| Decoding input, and the job's last read of it | A checksum of the text or the columns in memory |
| The emit, and a piece's end | The sum of hashes for that range. A Java combiner's changes are added as it makes them |
| The pieces, and a merge's output or the reduce's cursor | The count and the sum of hashes. At the cursor, keys must also rise and lie in the range |
| The runs, and the reduces | The same, at the commit |
| Two maps of one split, for different bands | The sum of the hashes of all that the split emitted |

A reduce whose check fails reads each piece again by itself. It names the run if one was written wrong, and otherwise blames its own PC.
