# Two readers of a WITH saw different rows

**Found by** a model, as tester of `deskfarm sql`.

**How it showed.** Of 300,000 claims, the open and the closed ones did not add up to 300,000 once the statement had a `LIMIT`.

**Cause.** Under a `LIMIT`, DuckDB's `cte_inlining` gives each reader a copy. The cutter stores only nodes that still have several readers, so each copy broke ties in its own way.

**Fix.** `StatementText.withSharedTables` marks each `WITH` as `MATERIALIZED` unless its name is read just once. An explicit `NOT MATERIALIZED` is obeyed.

**Test.** `RewrittenStatementsIT.bothReadersOfAWithSeeTheSameRows`, `QueryPlannerTest.rowsAreChosenOnce`, and shared `WITH`s with ties in `RandomStatements`.

**Cost.** Such a `WITH` is stored, as it already was without the `LIMIT`.

**What failed, or was passed over.** I expected the tables that DuckDB makes for correlated subqueries and for several `DISTINCT` totals to be copied too. In the statements of `rowsAreChosenOnce` they are not. Turning the pass off was passed over, since a `WITH` with one reader should keep its filters next to its scan.
