# SQL: what became of each lead

A model, as fixer, kept this list. "Run" and "Read" say what a row rests on.

| Item | Outcome | Why, and the test or page |
|---|---|---|
| [capped_sum_makes_amounts_doubles](bugs/capped_sum_makes_amounts_doubles.md) | fixed | Run. `GuessedDecimalsTest` |
| [guessed_sum_rounds_its_neighbours](bugs/guessed_sum_rounds_its_neighbours.md) | fixed | Run. Earlier, and it still holds: `GuessedDecimalsTest` |
| [widened_product_rounds_its_neighbours](bugs/widened_product_rounds_its_neighbours.md) | fixed | Run. Earlier, and it still holds: `GuessedDecimalsTest` |
| [product_cast_reaches_namesake](bugs/product_cast_reaches_namesake.md) | fixed | Run. Earlier, and it still holds: `GuessedDecimalsTest` |
| [star_replace_renames_every_column](bugs/star_replace_renames_every_column.md) | fixed | Run. Earlier, and it still holds: `GuessedDecimalsTest` |
| [list_median_is_cut_short](bugs/list_median_is_cut_short.md) | fixed | Run. Earlier, and it still holds: `GuessedDecimalsTest` |
| [alias_carries_double_into_having](bugs/alias_carries_double_into_having.md) | fixed | Run. `GuessedDecimalsTest` |
| [long_quotients_overflow_their_sum](bugs/long_quotients_overflow_their_sum.md) | fixed | Run. `GuessedDecimalsTest` |
| [union_with_empty_column_sorts_by_alphabet](bugs/union_with_empty_column_sorts_by_alphabet.md) | fixed | Run. `QueryEdgesIT` |
| [stored_empty_column_makes_union_text](bugs/stored_empty_column_makes_union_text.md), `union_stores_empty_text_as_integer` and `empty_day_fails_report_with_dates` | fixed | Run. `QueryEdgesIT` |
| [renamed_empty_answer_makes_union_text](bugs/renamed_empty_answer_makes_union_text.md) | fixed | Run. `QueryEdgesIT.norOneThatWasStoredUnderAnotherName` |
| [namesake_makes_empty_parquet_text_integer](bugs/namesake_makes_empty_parquet_text_integer.md) | fixed | Run. `QueryEdgesIT.anEmptyColumnStaysTextBesideANamesake` |
| [label_makes_union_text_again](bugs/label_makes_union_text_again.md) | fixed | Run. `QueryEdgesIT.neitherALabelNorAWordMakesTextOfAUnionsNumbers` |
| [word_fails_on_union_with_empty_column](bugs/word_fails_on_union_with_empty_column.md) | open | Run. `QueryEdgesIT.anEmptyColumnThatMeetsNumbersMayMeetAWord` |
| [dotted_call_revives_month_for_30_days](bugs/dotted_call_revives_month_for_30_days.md) | fixed | Run. `MistakenConstantsTest` |
| [alias_of_hidden_constant_is_refused](bugs/alias_of_hidden_constant_is_refused.md) | fixed | Run. `MistakenConstantsTest` |
| A product of two large amounts, with 24 decimals between them, overflows | fixed | Run. [The page](bugs/product_of_long_amounts_overflows.md) |
| `%` of a widened product is a double | fixed | Run. `GuessedDecimalsTest.aRemainderOfAProductIsExact` |
| `fill()` and `lag`'s default are cut to a guessed scale | fixed | Run. `GuessedDecimalsTest.answersAsDoublesDo` |
| `median(COLUMNS(...))` and `paid.median()` are refused | fixed | Run. The same test. Beside another use of the column, `paid.median()` is still refused; `median(paid)` is not |
| The median of an answer that 0.4.0 stored is cut | no fix possible | Read. That answer doesn't record which types were guessed, and a declared one must follow DuckDB. [The manual](../docs/sql.md) says so |
| [doubt_refuses_its_own_cure](bugs/doubt_refuses_its_own_cure.md) | fixed | Run. `QueryEdgesIT` |
| [stored_answers_cannot_be_read_back](bugs/stored_answers_cannot_be_read_back.md) | fixed | Run. `QueryEdgesIT` |
| [column_with_no_values_stops_query](bugs/column_with_no_values_stops_query.md) | fixed | Run. `QueryEdgesIT` |
| [cancel_of_printed_query_says_it_failed](bugs/cancel_of_printed_query_says_it_failed.md) | fixed | Run. `QueryEdgesIT` |
| [replaced_text_escapes_doubt](bugs/replaced_text_escapes_doubt.md) | fixed | Run. `QueryTablesTest` |
| [no_break_space_shifts_parameters](bugs/no_break_space_shifts_parameters.md) | fixed | Run. `QueryPlannerTest` |
| [limit_of_a_half_rounds_up](bugs/limit_of_a_half_rounds_up.md) | fixed | Run. `QueryPlannerTest` |
| [any_value_window_loses_its_order](bugs/any_value_window_loses_its_order.md) | fixed | Run. `QueryPlannerTest` |
| `list_zip_of_null_fails` | fixed | Run. `QueryPlannerTest` |
| [join_condition_reads_wrong_column](bugs/join_condition_reads_wrong_column.md) | fixed | Run. `QueryPlannerTest` |
| [pivot_of_ties_has_empty_column](bugs/pivot_of_ties_has_empty_column.md) | fixed | Run. `QueryPlannerTest`. The query is refused, or fails, and names a cure |
| [full_join_on_subquery_swaps_columns](bugs/full_join_on_subquery_swaps_columns.md) | fixed | Run. `QueryPlannerTest`. The query is refused, or fails, and names a cure |
| [key_given_twice_reads_as_42](bugs/key_given_twice_reads_as_42.md) | fixed | Run. `QueryPlannerTest`. The query is refused, or fails, and names a cure |
| [correlated_asof_join_loses_rows](bugs/correlated_asof_join_loses_rows.md) | fixed | Run. `QueryPlannerTest`. The query is refused, or fails, and names a cure |
| [bit_value_crashes_the_planner](bugs/bit_value_crashes_the_planner.md) | fixed | Run. `QueryPlannerTest` |
| [subquery_on_list_with_null_loses_rows](bugs/subquery_on_list_with_null_loses_rows.md) | fixed | Run. `QueryPlannerTest` |
| [date_of_infinite_time_is_not_found](bugs/date_of_infinite_time_is_not_found.md) | fixed | Run. `QueryPlannerTest` |
| [calls_on_signed_zeros_are_merged](bugs/calls_on_signed_zeros_are_merged.md) | fixed | Run. `QueryPlannerTest` |
| `sql_differs_from_duckdb` and `duckdb_bugs_shared` | fixed | Run: see below. The three rows above were the last that it showed |
| `one_na_compares_as_text` | fixed | Run. Earlier: `MixedColumnsIT` |
| `get` and `put` of an answer with a BLOB or an infinite date | fixed | Read. [Earlier](bugs/fetched_answer_cannot_be_put.md) |
| `sql -f /dev/stdin` finds no statement after a switch | fixed | Read. [Earlier](bugs/handover_rereads_spent_pipe.md) |
| The windowed `count FILTER` of `unchecked_answers` | no bug | Run, on small tables that are cut finely: `QueryPlannerTest.aRunningCountWithAFilterIsCarriedAcrossTasks` |
| `HAVING` on equal sums of doubles | no bug | Read. Their last digits depend on the order of adding, in DuckDB too. [The manual](../docs/sql.md#where-the-answer-may-differ) says so |
| `tasks_run_out_of_memory` | no bug | Read. The query fails, names the key and commits nothing. [The manual](../docs/sql.md#memory) has the limit |
| A task that starts again often reaches the next attempt's ids | no bug | Read. `AttemptRun` stores no object whose id is outside its attempt |
| An internal error spoils a worker for later queries | no bug | Read, from a tester's run: such a worker is retired |
| Joins on ranges alone compare every pair | only slow | Read |
| Each task gets every map fragment's text | only slow | Read |
| Statements on guessed decimals are planned several times | only slow | Run: 0.1 to 0.8 s for small ones with casts, and 9 s for one with a sum of 30 terms, before labels were remembered between rounds |
| Thousands of reducers for 36 rows, with the cutting limits at zero | only slow | Run: a sort of 36 rows took 289, and was right. `--one-task 0` asks for a task for each byte, up to 4,096 |
| A bare NULL column in `list_concat(n, n)` or `n[1:2]` fails its task | fixed | Run. [The page](bugs/bare_null_column_fails_list_functions.md) |
| A Parquet file with a false logical type gives a bare exception | fixed | Earlier. Run: `AwkwardParquetTest.aTypeThatItsBytesCannotHaveIsRefused` |
| A stored `BIGINT` beside another day's `DOUBLE` | no bug | Run. They join as `DOUBLE`. With a number that a double would round, the column is [in doubt](../docs/types.md#ambiguous-columns), and the files are named |

## DuckDB's own test queries

As a one-off, 15,565 queries from DuckDB's test suite at cab8beba ran through the planner and cutter, finely cut and in one task, beside plain DuckDB 2.0.0. Tables were cut to 300 rows.
About an eighth of the chosen files were not reached.

| Result | Queries |
|---|---|
| Agreed | 8,490 |
| Refused | 1,511 |
| Skipped, for a table's types or an error in plain DuckDB | 5,423 |
| Differed | 116 |
| Failed loudly | 20 |
| Took over 25 s | 5 |

I passed over the differences in queries with a `LIMIT`, `DISTINCT ON` or the like, and compared the first of the rest in each file with the suite's own answer.
Most were ties, last digits, or bugs of plain DuckDB that we don't have. The rest are in the table above, but for a cast to a map of NULLs and `strftime`'s `%n`, which were not looked into.
A query on which both are wrong alike would not show. Most loud failures were errors that DuckDB skips. Two of the slow ones were recursions under a `LIMIT`; the others were not traced.
