# Tasks of `farm.map` drew the same random numbers

**Found by** a model, as tester of the clients and connectors. DuckDB seeds itself at import, and all forks of one interpreter shared that import.

**Cause.** The warm imports of [the bug beside this](map_runs_old_version_of_package.md).

**Fix.** The same.

**Test.** `FreshTasksIT.eachTaskImportsAPackageForItself`.

**It came back** when 0.6.0 imported ahead again and reseeded Python's generators, which was all that test had. `test_runs` now draws from DuckDB itself.

**Cost.** The same.
