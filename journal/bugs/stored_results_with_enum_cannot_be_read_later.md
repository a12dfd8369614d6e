# Stored results needed their classes

**Found by** a model, as tester of the clients.

**How it showed.** A later process raised `TypeError` for an Enum, lost a float's value, and swapped the fields of a named tuple that had changed.

**Cause.** Every missing class got one kind of stand-in, and any class of the right name was trusted.

**Fix.** [A result has its classes' shapes](../python-items.md#results), and is read back on the PC before it is stored. A stand-in for 0.6.0's results keeps whatever it is given.

**Test.** `test_any_process_reads_what_was_stored`, in `python/tests/test_references.py`.

**Cost.** The format of stored results has changed, and 0.6.0 can't read new ones that hold own classes.
