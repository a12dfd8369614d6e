# An own module didn't travel if the function imported it

**Found by** a model, as tester of the clients.

**How it showed.** A map failed with `ModuleNotFoundError`, as it did for a folder with no `__init__.py`.

**Cause.** A module was sent only as a value, and a package was judged by a file that a plain folder lacks.

**Fix.** The own modules that the code imports are sent, and the PC's imports find them. A plain folder is judged by its place.

**Test.** `test_each_item_gives_what_a_new_process_gives`, in `python/tests/test_references.py`.

**Cost.** Such a module is sent whole.
