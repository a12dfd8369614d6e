# Long statements

Four limits were met late, each with a message about something else or with none.

| Limit | Options | Chosen |
|---|---|---|
| DuckDB's stack | With 400 pairs of keys, its plan has 1 OR before `expression_rewriter` and 799 after it. Turning that pass off loses constant folding and joins' keys. Refusing loses what reporting tools write | Groups of 50 behind a cast, from 200 terms on. Chains of plain comparisons stay flat, so they still skip chunks |
| Protobuf's 100 levels | Raising the limit touches every parser of a message. Balancing a sum changes its rounding and its overflows. A call with many arguments would need all the planner's checks to know it | A list of steps, made once the checks are done, and only where 80 levels are passed |
| 1 MB for a submit | Packing the values isn't enough: 100,000 policy numbers of nine characters and a separator are 1 MB already. It would also hide them from the skipping of chunks | 8 MB for a plan |
| A subquery's left side | Printing the list inline has each task bind 100,000 values | `TRY` in the subquery, and the plain value in an `IS NULL` beside it |

## Percentiles

DuckDB interpolates each type in its own way. I guessed two of three wrongly, and then tried formulas on 10,000 random pairs each:

| Type | Equal in all | First guess |
|---|---|---|
| Long decimal | `low + trunc((high - low) * share)`, with an exact difference | Weighing both ends: 4,461 equal |
| Float | `low + (high - low) * share`, all in doubles | The difference as a float: 9,091 |
| Timestamp | `round(low * (1 - share) + high * share)` | The same |

Beside an infinite date DuckDB gives a day in the year 148133. Shared tasks give the infinity.
