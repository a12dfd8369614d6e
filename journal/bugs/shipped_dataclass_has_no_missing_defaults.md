# On a PC, every field of a dataclass seemed to have a default

**Found by** a model, as tester of the clients.

**How it showed.** `field.default is dataclasses.MISSING` was false in a function, so its list of required fields was empty. 0.6.0 had it too.

**Cause.** The user's class travels by value, with its fields, and so each held a copy of `MISSING`.

**Fix.** `MISSING` is pickled by name.

**Test.** `test_a_field_that_has_no_default_has_none_on_a_pc`, in `python/tests/test_functions.py`.

**Cost.** None.
