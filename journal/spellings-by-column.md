# Decimals, blanks and dates by column

## The problem

Tables kept only whole numbers and YYYY-MM-DD as values. Anything else was text, parsed for every row,
often by a regular expression or by trying formatters until one didn't throw. The aim was 1.25 times the
cost of plain values. [The current figures](#the-cost-at-the-end) have the method; all runs here
were on a machine with a load of 35 to 95, where a ratio moves by 0.2 from run to run.

| Java maps, over plain | 0.1.0, one run | A cache of days (7bd79ab), two runs | A cache of months, five runs |
|---|---|---|---|
| `1234.00` | 10.0 | 1.12, 0.97 | 0.85 to 1.12 |
| `05/31/2024` | 3.3 | 1.45, 1.37 | 1.04 to 1.28 |
| `31May2024` | No result in 280 s | 1.66, 1.44 | 1.08 to 1.27 |
| Timestamps | Refused | 1.40, 1.44 | 0.89 to 1.26 |
| German dates and amounts | 4.4 | 1.38, 1.48 | 1.02 to 1.24 |
| Doubles of 17 digits | 10.1 | 1.50, 1.25 | 1.24 to 1.63 |

Plain maps cost 277 ns a row in 0.1.0 and about 450 when the second column was taken, because the engine
had gained other work for each row, such as hashing it. That flatters the later ratios. In nanoseconds,
`1234.00` went from 2,778 to about 400, and `05/31/2024` from 903 to about 430.

## The design

A put knows no types, and must give back the very bytes. So it stores a **template**: numbers and words
between fixed bytes, each part in a run of its own. It never decides which part is the month. One kind of
column thus serves every date spelling and timestamp, and a job that wants the day decodes no time.

The reader has one parser of dates, on the JDK's formatters, and learns from it what the parts mean. A
second, fast parser for each spelling would have had to agree with the first on every odd case.

The first version remembered each day's parts. I expected ten years of days to cost nothing, but each map
starts afresh, and parsed 3,650 dates, some several times as the cache grew, for 190,000 rows. Now one row
shows which part is the day, and the cache holds 120 months.

Decimals are scaled whole numbers. Zeros that all rows share are divided out, so `1234.00` is read by
`getLong` as `1234` is. Blanks are a run of flags. Long doubles stay text, read by FastDoubleParser.

## What the tests found

The round-trip test passed its 3,000 seeds and failed in 200,000: a NUL between digits was taken for "no
mark yet", and came back as a point. Run it with `-Dslow=true` after any change to a form.

## Not done

- **gzip** costs 2.4 times plain, and one map reads the whole file. Starting in the middle needs a bit
  position in the stream, which the JDK's inflater can't take. Storing the unpacked rows beside the
  file would solve both, for a second manifest and more disk. Neither was built.
- **Scripts** with `--date-format` or `--decimal-mark` pay about 1.5 times in the engine, as every value
  is tested and respelled as text. Giving them columns straight from the table would avoid that.

## In detail

### What each spelling costs

CPU time of warm maps over the same 66 MB of claims, as a multiple of plain whole numbers and YYYY-MM-DD.
Plain takes about 380 ns a row in a Java job, and 1,150 ns to feed a script.

| Spelling | Java: median of five (range) | Script: two runs |
|---|---|---|
| `1234.00` | 1.01 (0.85 to 1.12) | 1.01, 0.94 |
| `12.5`, by `getScaled` | 1.08 (0.91 to 1.16) | 0.97, 0.91 |
| Blanks for zeros | 1.15 (0.92 to 1.36) | 0.88, 0.91 |
| `05/31/2024` | 1.09 (1.04 to 1.28) | 1.43, 1.43 |
| `31May2024` | 1.19 (1.08 to 1.27) | 0.96, 0.94 |
| `2024-05-31 13:45:00` | 1.05 (0.89 to 1.26) | 1.10, 1.19 |
| `31.05.2024;12,50` | 1.12 (1.02 to 1.24) | 1.47, 1.51 |
| Doubles of 17 digits | 1.49 (1.24 to 1.63) | |
| gzip | 2.43 (1.91 to 2.75) | 0.82, 0.79 |

All ran side by side on eight cores of a busy, shared AMD EPYC virtual machine, in the engine alone. To
repeat it, run `org.deskfarm.examples.SpellingsBenchmark SPELLING [stream]` on the test class path of `examples`.

## The cost at the end

Against plain whole numbers and YYYY-MM-DD, other spellings cost a Java job's maps up to a fifth more CPU, and doubles of 17 digits a half. Rewriting them for a script costs up to a half more.
These are from `org.deskfarm.examples.SpellingsBenchmark SPELLING [stream]`, on the test class path of `examples`, on a busy AMD EPYC virtual machine.
