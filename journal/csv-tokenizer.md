# Splitting CSV: words, vectors and a cold JIT

Every byte of the risk job passes through the CSV reader, in JVMs that live a few seconds. So the
cost of getting warm counts as much as the warm speed.

All figures are thread CPU time for one generated claims file (88 MB, 748,000 rows) in memory, on a
shared Zen 4 virtual machine with a load of 8 to 40 on 32 cores. The same run varied by up to 40%
with the neighbours' load, so trust ratios from adjacent runs. The programs are in commit 9b0fa6d.

## The shape

Two passes over each 256 KB frame, as in simdjson. The first lists the positions of delimiters,
quotes and line ends, with no branch per byte. The second walks that list; a row's field ends are
then already in place. Numbers and dates are parsed eight bytes at a time, with no branch on length
or sign. FastCSV 4.4.0, with the same fields parsed by the JDK and the same checksum, ran at 172 MB/s
beside our first version's 550 to 745.

## Finding the marks

Milliseconds for the file. Copying it alone, which all of these include, takes 9.5.

| Bytes to a bit mask | First pass | Best pass |
|---|---|---|
| One loop over longs that stores a byte per word (our first version, c69ba5c) | 81 | 31.7 |
| The same as two loops: store longs, then narrow them | 58 | 16.1 |
| Vector API, 512 bits | 166 | 13.8 |

We expected to choose between slow portable code and the Vector API. But the split loops do the work
in 7 ms instead of 22, which we put down to C2 vectorising them (we did not read the assembly). The
Vector API saves 2 ms a pass and costs 108 on the first: it would pay back after 4 GB in one JVM,
which no task process of the 8 GB job sees. It also needs an incubator module. We kept the two loops.
A processor without AVX-512 may gain less from them; that is not measured.

| Bit mask to positions (after the one-loop mask, 31.7) | Best pass |
|---|---|
| Loop while bits remain | 52.2 |
| Eight at a time, needed or not | 44.4 |
| Twelve, then a loop for the rest (kept) | 40.3 |
| Twelve at a time, unrolled by hand | 40.2 |

Together these took splitting alone from 1,600 to 2,430 MB/s, and lines from 1,370 to 3,000.

## The larger cost was recompiling

The compile log showed the whole map being thrown away at the start of the second file, by branches
that are taken once per file and so were missing from the profile:

- Columns were looked up on first use. They are now looked up when a file opens.
- `Text.wrap` stored its array only if it had changed, to spare a write barrier. That "optimisation"
  was itself the next trap, and is gone.

Process CPU for the first 352 MB, compiler threads included, went from about 1,200 ms to about 930,
in runs a few minutes apart. One recompile remains, at the first end of input.

## What didn't pay

| Idea | Warm MB/s | Verdict |
|---|---|---|
| As kept: numbers always take two words | 850 to 940 | |
| Skip the second word for up to 8 digits | 930 to 960 | 3%, for a branch that a rare large amount would trap on |
| One word, with shifts instead of mask tables, and a second path for longer numbers | 790 to 980 | At most 10%, with the same trap, and ids of 9 digits are parsed twice |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, to have no traps at all | 440 to 670 | Slower, and no less CPU in all |
| Forbid inlining of the accessors | 620 to 880 | 15% less process CPU on the first 352 MB, but slower after; not adopted |

We aimed for well over 1 GB/s and did not reach it on this machine. In a profile, the accessors are
over half of the reader's time: about 16 ns a number and 13 a date. Next to try: parse a column for a batch
of rows at once, so that the work of neighbouring rows overlaps.
