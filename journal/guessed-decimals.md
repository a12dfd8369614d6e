# Decimals that nobody chose

A CSV file's amounts are read as `DECIMAL`, so that sums are exact. DuckDB reads the same file as `DOUBLE`, and so gave better answers in two places:
[percentiles](bugs/percentile_of_decimals_is_cut_short.md) and [products](bugs/amount_times_two_rates_overflows.md). Declared types must keep DuckDB's rules.

**The rule.** A guessed `DECIMAL` never gives a worse answer than that `DOUBLE` would.

**Chosen.** `GuessedValues` follows the guessed columns through the plan, and `DecimalLosses` finds each place where one costs digits: a percentile, a product or a cast that may overflow,
and a cast that rounds. The column at fault is then shown to the statement with 19 digits, which lifts DuckDB's limit of 18, or else as a `DOUBLE`. That is repeated until the plan has no loss, which ends at worst with DuckDB's own reading.
Of several columns the one with most decimals goes first, so amounts stay exact longest.

- The optimiser has already rounded a constant. So the statement is also planned on doubles, and the two plans' constants are compared.
- A written cast must stay. In a trial statement each is inside a labelled struct, which tells it from DuckDB's own.
- A percentile is cast in the syntax tree, so that a sum of the same column stays exact. DuckDB prints the edited tree, which is trusted only if the unedited one, printed, gives the very same plan.
- A stored answer notes which of its columns are still guessed, so two steps answer as one does.

**The first design** cast products in the syntax tree too, and looked at nothing else. It caused three wrong answers:
[rounded neighbours](bugs/widened_product_rounds_its_neighbours.md), [a namesake's product](bugs/product_cast_reaches_namesake.md) and [renamed columns](bugs/star_replace_renames_every_column.md). The mistake was to list the calls that need care, and not to check the plan that came out.

| Considered | Why not |
|---|---|
| Read the columns as `DOUBLE` | Sums are no longer exact |
| Give every guessed column 38 digits | Doubles the width of every value, and does nothing for percentiles |
| Change the types in the finished plan | The binder has put casts to the old types above them, which look like the user's own |
| Find the calls by their places in the text | Tried: an aggregate in the plan has no place |
| Label with `struct_extract(struct_pack(...))` | Tried: the optimiser removes it. With a list in between it stays |
| Make every guessed column a `DOUBLE` at the first loss | Simplest, but one `least` of rates would cost the amounts' sums their exactness |

**Cost.** A statement on guessed decimals is planned at least three times on the client, and up to three more for each round of cures. That was not timed.

**Limits.** A cure holds for all of a column's uses in the statement. If one product has over 38 decimals, all the guessed columns with the most decimals become doubles.
