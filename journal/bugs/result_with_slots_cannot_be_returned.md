# A result with slots could not be returned

**Found by** a model, as tester of the clients.

**How it showed.** A map of `@dataclass(slots=True)` ran to its end, and raised `AttributeError`.

**Cause.** The PC's copy of the class had no slots, so its objects came with a dictionary.

**Fix.** The copy has slots, and a result's attributes are set by name, wherever the reader's class keeps them.

**Test.** `test_any_process_reads_what_was_stored`, in `python/tests/test_references.py`.

**Cost.** None.
