# `farm.map` failed on a cached function

**Found by** a model, as tester of the clients and connectors. The error blamed the PCs' Python.

**Cause.** Pickle sends a `functools.cache` wrapper by its name, which no PC knows.

**Fix.** The user's own are wrapped again on the PC.

**Test.** `FreshTasksIT.aFunctionMayCallACachedOne`, and a recursive one in `test_a_task_has_one_copy_of_everything`.

**Cost.** Each task's cache starts empty.
