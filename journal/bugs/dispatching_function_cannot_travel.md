# A `singledispatch` function couldn't travel

**Found by** a model, as tester. `farm.map` failed with "cannot pickle 'weakref.ReferenceType' object".

**Cause.** The function was sent by value, with its cache of types, which holds weak references.

**Fix.** It travels as its default and its registered functions, and the task builds it again.

**Test.** `test_a_function_that_dispatches_by_type_travels`, in `PythonIT`.

**Limit.** `singledispatchmethod` was not tried.
