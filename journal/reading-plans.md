# Inference gives a plan, and readers obey it

## The problem

`engine.input` had 94 files, of which 46 formed one cycle. `RowReader` guessed a file's dialect and header, asked `Source` for a verdict, which might run `TextJudge`, which opened another `RowReader`.
So no reader could be told "these are the columns, and every row is a record", which tables that change need. And every map judged its file's first 64 rows again, with regular expressions, in a JVM that had hardly compiled them.

## What was done, in order

1. **A pure move** into `bytes`, `values`, `parquet`, `scan`, `feed` and `infer`. A throwaway program on javac's tree API found the 282 members that another package used, and made just those public.
2. **A record.** `RecordedAnswersTest` has 3,000 drawn files, 1,893 inputs caught from the engine's tests, and 28 Parquet files. Each is read in ten ways, and 15 bits of each answer's hash are kept: 150 kB. It was made with the code of 0.5.0.
3. **The plan.** `PlanMaker` gives a `ReadingPlan`: dialect, names, width, lines to skip, and a maker of `RowChecks`. `Inference` and `FileChecks` implement them, and `PlanMaker.DECLARED` has no checks.
4. **A settled head.** The put sets `FileVerdict.plain_head` if the header is the first row, is as wide as the records, and passed every check that any job could ask for. A map with the put's options then splits that one row. The sample is read only if some later row looks like a header.

| | Before | After |
|---|--:|--:|
| References against the order (`ArchitectureTest`) | 19 | 0 |
| Largest package | 94 | 35, and 8 in `infer.totals` |
| Largest cycle, by names in the source | 46 | 13 |
| Opening a split of ten columns: calls 2 to 31 of a JVM | 4.4 to 4.8 ms | 2.2 to 4.5 ms |
| The same, warm | 0.26 to 0.31 ms | 0.15 to 0.18 ms |

The times are one thread's CPU, in three JVMs each on a busy machine, with and without the flag.

`bench/risk --gb 4 --warm-runs 7` was run three times before and after, in turn, on 32 shared cores. It shows no difference beyond its noise, so "no slower" is likely but not shown.

| | Before | After |
|---|---|---|
| Warm job, median of each run | 2.36, 2.04, 1.95 s | 2.55, 3.12, 1.59 s |
| Its CPU for each GB | 10.5, 10.0, 9.4 s | 11.2, 9.9, 8.0 s |
| Cold job | 6.14, 4.19, 3.59 s | 4.02, 3.55, 3.31 s |

## Options for sparing a map the header

| Option | Verdict |
|---|---|
| Cache plans in each worker | Among thousands of PCs and files, a worker seldom meets a file twice |
| Store the whole plan in the manifest | Each seat would hold a second list of names for each file, and each split would carry it. The head is in every chunk anyway |
| Derive it from 0.5.0's verdict | It lacks the width, the rule under the header and trailing tabs. Such files keep the slow way |
| One bit for the usual case | Chosen. Odd files lose nothing, since they take the old way |

## What the record caught

- My first `plain_head` was also set where only the header ends with a delimiter, because the names had been trimmed before their count was compared. Three of 4,900 files showed it.
- The first cure for huge doubles also lost a true total of nineteen terms of 1e20. One drawn file had it.
- Two answers changed with the plan, and I kept the change. A first chunk of 300 bytes holds a shorter head than the put saw, and maps refused a row there that the put and a local reader accepted. A chunk of 256 kB or more holds the whole head.

The record's chunks are small, so few of its rows are stored by column. `SameRowsTest` and `TableRowsTest` cover that path.

## Answers that fixes changed

| Fix | Files |
|---|--:|
| Minus zero keeps its sign | 16 |
| A repeated huge value is no total | 13, and the splits of some others |
| [Texts are weighed against numbers](text-against-numbers.md) | 153 lost a doubt and none gained one; about 900 store another lead |

**Huge doubles.** A sum's allowance for noise is 1e-13 of all its terms, so after one 1e300 every figure "matched". The evidence is now at most the log of how far the usual term stands above that noise, unless the figure is over twice the largest term.
Ignoring every figure past 2^53 was simpler, but totals in rials or rupiah get there.
