# Decimals that nobody chose

A CSV file's amounts are read as `DECIMAL`, so that sums are exact. DuckDB reads the same file as `DOUBLE`, and so gave better answers in two places:
[percentiles](bugs/percentile_of_decimals_is_cut_short.md) and [products](bugs/amount_times_two_rates_overflows.md). Declared types must keep DuckDB's rules.

**The rule.** A guessed `DECIMAL` never gives a worse answer than that `DOUBLE` would.

It also never makes a sum or a comparison inexact because of how another expression uses the column.

**Chosen.** `GuessedValues` follows the guessed columns through the plan, and `DecimalLosses` finds each place where one costs digits: a percentile, a product or a cast that may overflow,
and a cast that rounds. Casts are added, and the statement is planned again, until the plan has no loss. The first of these that helps is used:

1. The column is shown with 19 digits, which lifts DuckDB's limit of 18.
2. The operands that meet get room for each other's decimals. A sum gives up some of its 36 whole digits, and keeps at least 18.
3. Those operands become doubles, after they have been worked out exactly.

Only the first two, which keep every digit, may reach another expression. If the third has no place of its own, the statement is refused.

- A plan doesn't say where its parts stand in the statement. In a trial statement each operand and each item of a `SELECT` (`Slots`) is inside a labelled struct. Labels that don't bind are found by halving.
- A written cast must stay, so it has a label too.
- The optimiser has already rounded a constant. So the statement is also planned on doubles, and the two plans' constants are compared.
- DuckDB prints the edited tree, which is trusted only if the unedited one, printed, gives the very same plan.
- A stored answer notes which of its columns are still guessed, so two steps answer as one does.

**The first design** cast products in the syntax tree, and looked at nothing else. It caused three wrong answers:
[rounded neighbours](bugs/widened_product_rounds_its_neighbours.md), [a namesake's product](bugs/product_cast_reaches_namesake.md) and [renamed columns](bugs/star_replace_renames_every_column.md). The mistake was to list the calls that need care, and not to check the plan that came out.

**The second** checked the plan, but read the column at fault as a `DOUBLE` at the scan. That made [every sum of it inexact](bugs/capped_sum_makes_amounts_doubles.md).

| Considered | Why not |
|---|---|
| Read the columns as `DOUBLE` | Sums are no longer exact |
| Give every guessed column 38 digits | Doubles the width of every value, and does nothing for percentiles |
| Change the types in the finished plan | The binder has put casts to the old types above them, which look like the user's own |
| Find the calls by their places in the text | Tried twice: an aggregate or a column in the plan has no place, and nor has a cast of one |
| Label with `struct_extract(struct_pack(...))` | Tried: the optimiser removes it. With a list in between it stays |
| Keep each cast once it is made | Tried: a cast to a `DECIMAL` rounded its operand once a later cast had made that a double. A cast now lapses when its operand's type changes |
| Make every guessed column a `DOUBLE` at the first loss | Simplest, but one `least` of rates would cost the amounts' sums their exactness |

**Cost.** A statement on guessed decimals is planned at least twice on the client, and three or four times more for each round of casts. On a busy machine, small statements with casts took 0.1 to 0.8 s to plan.

**Limits.** A column that needs to be a double has no place of its own behind a `*` in a `UNION`, or in `paid.median()`. If the same scan's column is also read elsewhere, the statement is refused, and a cast cures that. So is one that needs casts 15 calls deep, where the labels no longer fit.
