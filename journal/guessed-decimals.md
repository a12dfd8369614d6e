# Decimals that nobody chose

A CSV file's amounts are read as `DECIMAL`, so that sums are exact. DuckDB reads the same file as `DOUBLE`, and so gave better answers in two places:
[percentiles](bugs/percentile_of_decimals_is_cut_short.md) and [products](bugs/amount_times_two_rates_overflows.md). Declared types must keep DuckDB's rules.

**Chosen.** `GuessedDecimals` puts casts into the statement's syntax tree. To learn which calls need one, it plans a trial in which each product, percentile and explicit cast
is inside a labelled struct, and `GuessedValues` follows the guessed columns through that plan. A stored answer notes which of its columns are still guessed, so two steps answer as one does.

DuckDB prints the edited tree. That is trusted only if the unedited tree, printed, gives the very same plan. If it doesn't, or the trial fails, a percentile is refused
with the cure, and a product is left to fail if it overflows.

| Considered | Why not |
|---|---|
| Read the columns as `DOUBLE` | Sums are no longer exact |
| Give every guessed column 38 digits | Doubles the width of every value, and does nothing for percentiles |
| Change the types in the finished plan | The binder has put casts to the old types above them, which look like the user's own |
| Find the calls by their places in the text | Tried: an aggregate in the plan has no place |
| Label with `struct_extract(struct_pack(...))` | Tried: the optimiser removes it. With a list in between it stays |

**Cost.** A statement on guessed decimals is planned up to four times, on the client. That was not timed.

**Limits.** Calls that are spelled alike share a label, so that a `SELECT` still matches its `GROUP BY`. So `median(a.paid)` of a declared column
becomes a `DOUBLE` too if the statement has `median(b.paid)` of a guessed one. If one product has over 38 decimals, all the statement's guessed products become doubles.
