# The items of `farm.map` had other globals than its function

**Found by** a model, as tester of the clients and connectors. An item's method didn't see a global that the function had set.

**Cause.** The call and each share were pickled apart, each with its own copy of the script's globals.

**Fix.** A share refers by number to the globals, the user's classes and modules, and every object that the call holds. Those are pickled once, with the call.

**Test.** `FreshTasksIT.itemsShareTheFunctionsGlobals`, and `test_a_task_has_one_copy_of_everything`.

**Cost.** The call is pickled twice, first to learn what it holds.

**Wrong turns.** Moving every function among the items into the call would have sent each task all of them, and refused closures that each have a generator of their own.
