# A reload deleted another source's rows

**Found by** a model, as a tester.

**How it showed.** Two branches' shares each had `2026-05-01/claims.csv`. The second sync advised `--reload`, which then deleted the first's rows.

**Cause.** A loaded file was known only by its name below the source.

**Fix.** A changed file whose whole path differs from the loaded one's is refused. It is taken for the same only if other files show a move, or with `--mounted .`. See [loading tables](../loading-tables.md).

**Test.** `TableLoadingIT.aReloadTakesNoOtherSourcesRowsButFollowsOneThatHasMoved`.

**Cost.** A script that reloads each night's export from a folder of its own needs `--mounted .`. What 0.6.0 loaded has no path until its next sync.
