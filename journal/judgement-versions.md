# A stored judgement has its judge's version

A put stores what it made of a file: types, ranges, totals and indexes. Release 0.5.0 corrects many of those rules, but a file that 0.4.0 stored would have kept its wrong answers for ever. Even putting the same bytes again changed nothing. A model found this while reviewing the causes of other bugs.

`FileSummary.judge` now names the rules. For a query, another version counts as no schema: the file is surveyed and the result kept, also through a snapshot. The file's start and version don't change, so tokens and kept states still know it.

## Jobs

A job uses only the verdict, which can refuse a row but never changes one. The nightly job must not fail, wait or read 60 TB twice because of an upgrade.

| Option | Verdict |
|---|---|
| Treat an old verdict as absent | No. Readers would go by looks, which refuse large claims with no first value |
| Survey everything at each submit | No. The first night would be late, and a user who may only read would pay every night |
| Survey a few gigabytes each night | No. 60 TB would take decades |
| Survey at submit if it is at most 4 GB that the user may write; give up after a minute, or five idle seconds | Chosen at first |
| Have the map judge a file of one chunk and up to 4 MB | Chosen too, for users who may only read. No catalogue holds 60 TB of such files |

The first three were reasoned about, not built. That left a job on a larger input with 0.4.0's totals, so the limits of size and time [were later dropped](bugs/old_verdict_hides_total.md), at the cost of a late first night.

## One map for each file

A split can't find totals, and it can't prove a header. So a survey reads each file of up to 4 GB in one task, which loses locality. A larger one is still read by splits, and keeps its put's verdict unless [their sums cast doubt on it](bugs/old_verdict_hides_total.md).
Files that never had a verdict get none, so a `describe` can't change how jobs read an output or a file from 0.3.0.

## Indexes

The plan was that an old index skips nothing. But a Bloom filter of a value's bytes is no judgement. It still serves for ASCII keys in columns of text, so look-ups by policy stay quick. Its ranges and numeric keys are ignored, and `put --replace` stores such a file anew.

## Checked

With the real 0.4.0 on three peers: six files gave what a fresh put gives from a snapshot, and three of them from a restored backup. Two nights of the risk job on 50 MB made one survey, a reader's made none, and reuse survived a new summary.
`RevisedSchemasTest` is the seeded test. Each submit of a CSV job costs one more request, in which the leader looks at each input file.
