# `farm.map` refused items' own generators

**Found by** a model, as tester of a change. It was enough for the function to take the length of their list.

**Cause.** Since [items share the call's objects](map_items_get_other_globals.md), such a generator counted as the call's, from which no task may draw.

**Fix.** A generator that exactly one share holds is that share's.

**Test.** `test_no_two_tasks_draw_the_same_numbers`.

**Cost.** If the call holds any generator, the items are pickled once more. A function that draws from one item's generator for all items is not caught.
