# Answers and functions in Python

**Problem.** Analysts could reach a query only as printed CSV. An eight-round model fit by scripts took 228 CPU seconds, against 8.8 on one PC, since each round parsed text in new processes.

## Choices

The rejected options were argued, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Seeing that a client has left | The gateway moved to Netty | The JDK's server tells only a handler that writes. Early headers would cost failures their status, and CSV has no filler |
| A failure after some rows | No last HTTP chunk, and a tail that ends inside an Arrow message or a quote | Only closing: Arrow's readers take an end between messages for the whole, and a pipe hides curl's status |
| Where a function runs | As the sink of a query's last stage, so the ledger and retries are unchanged. `map` is `range(N)` | A streaming job: text, and a new confined worker for each job |
| What outlasts a task | An interpreter that imports what earlier tasks did, and forks for each | Running in it: seeds, threads and settings would pass between tasks |
| Who shares that worker | One user's functions; but [one call](bugs/functions_of_one_user_share_folders.md) on a confined PC | One job: a JVM on each PC in each round |
| Results | Pickles of listed types | Any pickle: a laptop's key would gain an analyst's account |

## Figures

`bench/clients`, with four peers of one slot, on a busy 32-core virtual machine. Both runs were stopped early. So ten million rows, twelve large answers at once,
the command on a million rows, and the simulation on one PC were measured only [later](#a-whole-run).

| Six columns, on ten cores of their own | 10 rows, median of 20 | A million rows, three runs |
|---|---|---|
| `to_arrow` | 0.18 s | 0.56 to 0.85 s |
| `to_polars` | 0.17 | 0.60 to 0.71 |
| `to_pandas`, before the change below | 0.14 | 2.6 to 3.3 |
| `pandas.read_sql` | 0.15 | 5.0 to 7.8 |
| `polars.read_database` | 0.15 | 5.8 to 6.1 |
| `deskfarm sql` | 1.0 | |

Connecting takes 1.0 to 1.3 s. `to_pandas` made dates and decimals through `to_pylist`: 0.82 and 1.03 CPU seconds for a million. pyarrow's own conversion for pandas takes 0.02 and 0.34, and is now used.
We had guessed that decimals would be quicker through text; that took 1.2. The cursor still goes through `to_pylist`, and is the next gap.

| CPU seconds of client and peers, on 22 shared cores at a load of 50 | Cold | Warm | One PC |
|---|---|---|---|
| Gamma model, eight rounds on 1 GB of claims | 54 | 24 to 30 | 15 to 19 |
| Simulation of 200 items | | 36 to 67 | |

So the fit costs 1.6 times one PC when warm, and 3.0 when cold, with the same coefficients to six digits. That flatters it, as polars had 22 threads on busy cores.
Against the earlier 8.8 seconds, which were of another script, it is 2.8 to 3.4, and 6.2.

## A whole run

The same bed, on ten cores of its own, in release 0.4.0.

| Seconds | 10 rows, median of 20 | A million, three runs | Ten million, one run |
|---|---|---|---|
| `to_arrow` | 0.14 | 0.63 to 0.98 | 3.2 |
| `to_polars` | 0.12 | 0.61 to 0.70 | 3.4 |
| `to_pandas` | 0.12 | 1.1 to 1.2 | 6.5 |
| Gateway, Arrow | 0.18 | 0.57 to 0.68 | 3.6 |
| Gateway, CSV | 0.21 | 1.1 to 1.7 | 7.6 |
| `deskfarm sql`, Arrow | 1.3 | 2.1 to 2.4 | 7.3 |
| `deskfarm sql`, CSV | 1.2 | 3.1 to 3.5 | 14.1 |
| `polars.read_database` | 0.11 | 7.7 to 8.4 | 55 |
| `pandas.read_sql` | 0.12 | 6.1 to 7.2 | 63 |

Twelve answers of ten million rows at once took 19 s. The cursor makes a Python object of every value, and is the widest gap: `read_sql` takes ten times as long as `to_pandas`.

| Three runs | Seconds | CPU seconds | One PC, seconds | Its CPU seconds |
|---|---|---|---|---|
| Gamma model, warm | 6.9 to 7.4 | 27 to 29 | 3.7 to 4.4 | 15 to 16 |
| Simulation of 200 items | 9.7 to 10.2 | 46 to 50 | 18.4 (one run) | 21 |
| 200 empty items | 3.0 to 3.5 | 15 to 16 | | |

One empty item takes 0.15 s. A task costs about 80 ms of CPU before it does anything, so items of a tenth of a second cost over twice what they do on one PC. Fewer tasks for short items were not tried.

At `8dc15190`, on eight busy cores, the model took 41.6 CPU seconds cold, and then 27.9, 25.7 and 27.1. One PC took 14.5, 13.4 and 11.0.
Over that median it is 3.1 cold and 2.0 warm. Over the first script's 8.8 s, even the warm fit is 3.1.

## What went wrong

- `x IN $list` compared `x` with the whole list, because each parameter was put in brackets.
- A missing package took 28 s to report. A job tries 20 times, and each failure retired a worker. A failure that the interpreter reports no longer does, which left about 10 s.
