# The reduce's cycles

## The problem

A warm reduce of the risk job took about 145 ns a row, where a direct version of its arithmetic needs 140 cycles, or about 45 ns. Three tenths of that was its output, which was spelled, parsed into columns, and spelled again to check it. Ordering ties was another tenth.

## What each change gained

Reduces of 2.8 million rows in 182 pieces ran side by side, in JVMs with a worker's options, on 32 virtual EPYC cores at a load near 20. The figure is the thread's CPU time over 15 warm tasks, from one run.

| ns a row | Least | Median |
|---|---|---|
| Before | 129 | 146 |
| Rows of numbers go straight into tables (`36907ca`) | 102 | 119 |
| That, and ties ordered by a radix pass (`938e9a4`) | 98 | 116 |

The second gain is within the noise. It was kept because it is less code. It came with one pass to part a batch at its bound, and with vector code for the order check; those were not timed apart.

## Output without text

`Output` holds whole numbers back, and keeps only the text around them. If that text is the same in each line, the numbers become a table's columns. The read-back decodes the sealed table, and compares Fletcher's checksum of each column. A line with a text field or a double is still spelled.

Such a chunk has no text to take a CRC of, and `get` needs something to check. Spelling the table once in the read-back would have kept most of that check's cost, and a flip during it would have made a sound chunk unreadable. So the chunk has a [digest of its lines](../docs/formats/objects.md#the-digest-of-lines), which can be taken from the values or from the text. Parts that are spelled pay for that digest too, since a job's report needs it. That cost was not measured.

## Ties

A sort of its own for short groups of ties had gained little. Now the rows are dealt by the top bits of their first value before the stable sort of their keys, and only groups that are still out of order are sorted again. We expected that to halve the sort's time. It fell by about a fifth.

## What is left

At `bd8c93a`, on a quiet machine, a warm reduce of 1 million rows takes 85 ns a row, or about twice the direct version. Its profile is flat.

| Reading and decrypting | Decoding | Merging | Sorting | The cursor | The job, and set-up | Output |
|---|---|---|---|---|---|---|
| 9% | 20% | 8% | 19% | 7% | 20% | 17% |

Dealing rows into key buckets in place of the merge was not tried.

## What the checks cost

These are shares of 39,000 samples of the engine's maps and reduces, at `bd8c93a`. No run had the checks turned off.

| Reading output back | Records' hashes | Input tables | Order of keys | Together |
|---|---|---|---|---|
| 2.6% | 2.1% | 0.9% | 0.7% | 6.3% |

Frames' CRCs add 0.4%. The loop that takes in output is 2.4%, and only some of it is checksums. Workers were about half of the warm job's CPU on 12 peers, so all this is 3 to 4.5% of the job. That leaves out the tests of memory, and the peers' CRCs.
