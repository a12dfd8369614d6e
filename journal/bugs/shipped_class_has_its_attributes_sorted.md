# A class's attributes came in the alphabet's order

**Found by** a model, as tester of the clients.

**How it showed.** A function went through `vars(Rates)`, and gave 539 for 935. An Enum also lost its aliases, and what its `__init__` had set.

**Cause.** cloudpickle sorts a class's dictionary, and makes an Enum again from names and values.

**Fix.** [Classes and members are built from their own dictionaries](../python-items.md#own-modules).

**Test.** `test_each_item_gives_what_a_new_process_gives`, in `python/tests/test_references.py`.

**Cost.** None.
