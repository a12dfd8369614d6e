# Results below a folder such as `seed=5` could not be read

**Found by** a model, as tester of the clients.

**How it showed.** `farm.map(..., output="/runs/seed=5")` committed, and then raised "is a table, and not the results of a map". An output with no leading slash failed too.

**Cause.** The folder's name adds a column, and the package compared all the columns with its own. A name with no slash was taken for a table's.

**Fix.** It takes its own columns, from the whole path. `table erase` had the same fault with its file of keys, and now counts only that file's columns. A declared table gets none from folders.

**Test.** `test_results_are_read_from_any_path`, in `python/tests/test_runs.py`, and `StoredAnswersIT.aDeclaredTableAndItsListOfKeysTakeNoColumnsFromFolders`.

**Cost.** A query of several declared tables can tell them apart only by `filename`.
