# A read-only folder that an item left failed the job

**Found by** a model, as tester of the clients.

**How it showed.** Items copied a vendor's folder with its modes, and the job failed with a `PermissionError`.

**Cause.** The interpreter emptied the working folder with a plain `rmtree`.

**Fix.** It first gives itself the rights that it lacks on each folder.

**Test.** `test_what_an_item_leaves_in_its_folder_goes_whatever_its_modes`, in `python/tests/test_runs.py`.

**Cost.** None.
