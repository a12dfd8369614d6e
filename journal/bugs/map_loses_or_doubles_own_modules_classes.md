# A module's registry of classes was empty or doubled

**Found by** a model, as tester of the clients.

**How it showed.** A model found its perils by `__subclasses__()` or `globals()`, and on the PCs found none. With `__init_subclass__` it had each twice.

**Cause.** Only what the code named was sent, and making a class again ran its hooks again. cloudpickle also drops an attribute that is its parent's very object.

**Fix.** [Classes are built exactly](../python-items.md#own-modules), without the user's hooks. Code that asks for subclasses or globals gets them all, in their order.

**Test.** `test_each_item_gives_what_a_new_process_gives`, in `python/tests/test_references.py`.

**Cost.** A function that names `globals` ships all its module's variables, and needs its packages on the PCs.
