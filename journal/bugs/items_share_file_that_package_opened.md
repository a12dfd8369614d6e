# Items shared a file that a package had opened

**Found by** a model, as tester of the clients.

**How it showed.** A package opened its table as it was imported. Most items read nothing from it. With a pool of threads instead, they hung.

**Cause.** A package with no native code was imported ahead. Forks share a file's position, and lack the threads.

**Fix.** Only listed packages are imported ahead. Nor is the call unpickled ahead if that would run the user's code, which could open a file too.

**Test.** `test_each_item_gives_what_a_new_process_gives`, in `python/tests/test_references.py`.

**Cost.** See [a process for each item](../python-items.md#a-process-for-each-item).
