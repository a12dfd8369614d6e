# Users' text among ours

A change runs as one `SELECT`, into which its clauses are pasted. Three bugs came of that: a user's name bound to our column, a copied subquery broke ties twice, and a view's old names were pasted over new columns.
The rule now is that each piece is evaluated once, and binds only to the user's names.

## Hidden columns

| Option | Outcome |
|---|---|
| Refuse statements that say `_row` or `_source` | It refuses a source file that has such a column, and `COLUMNS('source')` still takes ours in |
| Long names with spaces | Any word in them is matched by some honest pattern |
| **One control character each** | A pattern that matches one also matches the guard, which can't be read. Spelling one is refused |

Only the planner's stand-in has those names, so plans and stored parts are as before.

## MERGE

| Option | Outcome |
|---|---|
| Reuse the alias of the chosen clause | DuckDB copies the expression |
| One `CASE` that gives a struct | Not tried. Its filter could be pushed below the join, and raise errors for rows that never match |
| **A lateral join that gives the clause's number** | Each condition is written once. It costs a grouping and a join, so only conditions with subqueries take it. Nothing else can differ between copies, since `random()` is refused |
| Refuse any subquery in a repeated `ON` | It refuses `ON ... AND day > (SELECT max(day) ...)`, which is ordinary |
| **Share those that bind alone** | One more plan for each. Only one that depends on the row and may choose among ties is refused |

On 4,000 tied rows in 8 files, the old form gave 14 mixed rows, and the new none.

## Views

| Option | Outcome |
|---|---|
| Check names in SQL, with `alias(#1)` | Tried. It isn't folded, so it would be evaluated in a fragment, where names differ |
| Rename by name | After a reordering it gives an answer that DuckDB wouldn't |
| **Impose only listed names, and have the planner check them** | A waiting query carries the checks to its planning task. A query with no star needs none, so 0.6.0's views of that kind all work |

A view of 0.6.0 that lists names for a star looks just like one whose table's columns were renamed.

| Option | Outcome |
|---|---|
| Pass it if none of its names is in another place | `reserve` could give a new `fee`, and a listed view would follow a reordering |
| Read its statement from its job | It lapses after 500 jobs |
| **Pass it if its tables have had their names since before it** | A declared table's columns never change, and a replacement, move or restore dates its name anew. It trusts the leaders' dates. A folder of files has no such proof |
