# How files become typed rows: what is settled

A model, as fixer, went through the finds and leads on readers. "Run" and "Read" say what a row rests on.

| Item | Outcome | Why, and the test or page |
|---|---|---|
| An early open end hides slashed dates | fixed | Run. [The page](bugs/early_placeholder_hides_slashed_dates.md) |
| A null word passes for a header | fixed | Run. [The page](bugs/null_word_passes_for_header.md) |
| A download as Parquet hides a doubt | fixed | Run. [The page](bugs/parquet_download_launders_doubt.md) |
| A small file puts names in doubt | fixed | Run. [The page](bugs/small_day_puts_names_in_doubt.md) |
| A larger file of text lifts the doubt from files of amounts | fixed | Run. [The page](bugs/file_of_text_lifts_doubt.md) |
| Oracle's quotients are text | fixed | Run. [The page](bugs/oracles_quotients_become_text.md) |
| Names hide their decimals | fixed | Run. [The page](bugs/names_hide_their_decimals.md) |
| `origin,12,24,36`, `respondent,1,2,3` and `year,1` are refused | fixed | Run. [The page](bugs/triangle_of_counts_needs_has_header.md) |
| `9.5%`, `Jan-24`, `EUR 900.00`, `-000500.00` and `2024.9.5` sort as text | fixed | Run. [The page](bugs/percentages_sort_as_text.md) |
| `Prior year` passes for a header | fixed | Run. [The page](bugs/record_ending_in_key_word_is_lost.md) |
| Long decimals beside an exponent are text | fixed | Run. [The page](bugs/long_decimals_beside_exponent_become_text.md) |
| `band,250,500,1000` above such premiums needs an option | open | Run. It has two readings; [the page](bugs/tariff_by_excess_needs_has_header.md) |
| One `50%`, `12a` or `3000/01/01` stops a sort, or a download as Parquet | open | Run. Each has two readings; [the page](bugs/sound_column_is_in_doubt.md) |
| Jobs on over 4 GB go by 0.4.0's totals | open | Run. Cured but for one kind of subtotal. `SpanningTotalsTest.norIsASubtotalThatIsSmallerThanARecord`; [the page](bugs/old_verdict_hides_total.md) |
| `FLOAT` takes 1e50, and `DECIMAL(38,0)` a rounded id | fixed | Run. [The page](bugs/declared_types_lose_values.md) |
| `--number-columns` leaves `-00950` as text | fixed | Run. [The page](bugs/number_columns_ignore_padded_amounts.md) |
| A header is a record under `--columns` | fixed | Run. [The page](bugs/header_of_other_names_is_a_record.md) |
| `09:00-17:00` is read as an offset | fixed | Run. [The page](bugs/span_of_hours_read_as_offset.md) |
| Totals of `R$12.50` and `12.50CR` | fixed | Run. [The page](bugs/totals_of_ledger_amounts_are_missed.md) |
| A fetched table loses `--types`, and rows of one column | fixed | Run. [The page](bugs/fetched_table_loses_types_and_rows.md) |
| A job gets `pv_-100` for `pv_100` | fixed | Run. [The page](bugs/job_reads_column_of_other_sign.md) |
| Spark's older calendar; bare exceptions on impossible Parquet types | fixed | Run. [The page](bugs/parquet_in_sparks_older_calendar.md) |
| A comma in a listed name | fixed | Run. `ColumnNamesTest`; now in every list of columns |
| A time's seventh decimal | fixed | Earlier. Read. [The page](bugs/text_times_lose_nanoseconds.md) |
| `6109.10.12` is a date | fixed | Earlier. Run: `TypesTest` |
| A fetched answer with a BLOB or an infinite date is refused | fixed | Earlier. Run. [The page](bugs/fetched_answer_cannot_be_put.md) |
| A later split proves a header | fixed | Earlier. Read: `SurveyedFilesIT.aLaterSplitDoesNotProveAHeaderThatTheFirstRefutes` |
| A split of `NA` lifts a doubt; one `NA` compares as text | fixed | Earlier. Run: `TypeLawsTest` |
| A first record is taken for the header | fixed | Earlier. Run: `PlantedRowsTest` |
| Raw numbers are read as lines | fixed | Earlier. Read. [The page](bugs/raw_binary_read_as_lines.md) |
| Options are lost by a copy | no fix possible | Read. `cp` and `cat` keep only bytes; [the manual](../docs/input-files.md#where-options-travel) |
| `Average`, and totals that are no sums or lie in Parquet | no fix possible | Read. They are well-formed records; [the manual](../docs/input-files.md#totals) |
| Two encodings in one file of lines | no bug | Run: `EncodingsTest`. Lines are bytes; [the manual](../docs/input-files.md#lines-and-encodings) |
| R's row names under the name of a key | open | Run: `HeadersTest`. No new idea; [the page](bugs/r_row_names_shift_columns.md) |
| A lone record named `Total` is refused | open | Run: `MisjudgedTotalsTest`. No new idea; [the page](bugs/lone_record_named_total_is_refused.md) |
| A last row `Tail,,`, and a first row `,2019,2021` above years, are refused | no bug | Run. Each may be a record or not, and the refusal names the option |
| Small tables of words need `--has-header` | no bug | Read. Both readings fit; [the manual](../docs/input-files.md#csv) |
| `(212)` is negative, `1:20` a time, and `250.0` equals `250.00` | no bug | Read. Those are [the manual's spellings](../docs/input-files.md#numbers-and-dates), and `--types` keeps codes |
| A `TIMETZ` in Parquet is a `TIME` | no bug | Run. The file has only the time in UTC; [the manual](../docs/input-files.md#parquet) |
| A query compares an empty output's column with a number, and is refused | no bug | Run. A column with no values is text, as in DuckDB; [the manual](../docs/types.md#types) |
| A reducer's `Smith,J` and an empty value is split at the comma | no fix possible | Run. After the shuffle it has the bytes of a row that `cat` passed on; [the manual](../docs/input-files.md#a-jobs-output) |
| False totals in wide random tables | fixed | Run. [The page](bugs/wide_table_has_false_totals.md) |
| False totals among drifting amounts, and a first full recovery | no fix possible | Run: 2 of about 30,000 tables, as that page says; the tester's 8 of 130 was not repeated. A row that is the sum of those above it, and says no more than a total does, has a total's bytes; [the manual](../docs/input-files.md#totals) |
| A Parquet file with a new encoding is called damaged | no bug | Run. The refusal goes on to name the encoding, whose unknown number may as well be damage |
| Stored answers that are judged again after a recovery | fixed | Run. [The page](bugs/longest_answer_fails_second_judging.md) |
| Indexes across `put --resume` | no bug | Run. A put was killed at 5.0 of 5.8 MB and resumed. All 102 keys were found, and one key read about 1% of the file. `ChunkSkipperTest` has outdated indexes |
| A NUL in a name of a column stops a query with a parser's error | fixed | Run. [The page](bugs/zero_byte_in_name_gives_parser_error.md) |
| A put of many very wide headers crawls | only slow | Read |
| Amounts padded past 20 decimals are doubles | fixed | Run. [The page](bugs/padded_amounts_become_doubles.md) |
| One `MAR-1003` or `10/2024` puts keys in doubt | fixed | Run. [The page](bugs/claim_numbers_taken_for_dates.md) |
| `+2500`, `EUR950.00`, `A$950.00`, `950 CR`, and amounts beside `#DIV/0!` sort as text | fixed | Run. [The page](bugs/signed_and_joined_amounts_sort_as_text.md) |
| A column wholly of values like `+950`, or like `EUR950`, sorts as text | no fix possible | Run. Dialling codes and policy numbers have those bytes; [the page](bugs/amounts_spelled_as_codes_sort_as_text.md), with its `@KnownBug` test, and [the manual](../docs/types.md#ambiguous-columns) |
| `2DR`, `20Ft` and `+1876` put codes in doubt | fixed | Run. [The page](bugs/door_counts_taken_for_amounts.md) |
| `EUR950` outweighs `EUR1200.50`, and `9/2024` outweighs `10/2024` | fixed | Run. [The page](bugs/outweighed_amounts_and_months_sort_as_text.md) |
| `Issue Age,1,2,3,4,5` above small counts is refused | fixed | Run. [The page](bugs/long_series_above_small_counts_is_refused.md) |
| `accident_year,1` is refused | no fix possible | Run: `HeadersTest`. The record `prior_year,1` differs only in meaning, and would be lost in silence. The refusal names `--has-header`; [the manual](../docs/input-files.md#csv) |
| `farm.map` drops a frame's class, an index's `freq` and Arrow's types | fixed | Run. [The page](bugs/map_changes_frames.md) |
| A `singledispatch` function can't travel | fixed | Run. [The page](bugs/dispatching_function_cannot_travel.md) |
| A product of several large amounts overflows | open | Run. No time; [the page](bugs/product_of_large_amounts_overflows.md) |
| A co-insurer's first share of 50% is taken for a total | no fix possible | Run: it takes five more rows and long amounts. A total under the group's name has the same figures, and would be counted twice. The refusal names `--allow totals`; [the manual](../docs/input-files.md#totals) |
| `--null=-999` leaves `-999.00` | no bug | Run. The option names a word, for every column. By value, `--null 99` for an age would also empty a premium of `99.00`; [the manual](../docs/types.md#missing-values) |
| `GROUP BY` is refused on ICD-9 or NACE codes | no fix possible | Run. `250.0` and `250.00` are two codes, but one amount. The refusal names `--types`; [the manual](../docs/types.md#ambiguous-columns) |
| A `UNION` with a month whose amounts are all the word `NULL` sorts as text | no bug | Run. That table has only words, and the statement joins text to numbers, which gives text in DuckDB too; [the manual](../docs/types.md#missing-values) |
