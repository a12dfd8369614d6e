# `farm.map` refused frames with lists of text

**Found by** a model, as tester of a change. 0.4.0 had returned them.

**Cause.** [Taking frames apart](map_alters_returned_pandas_values.md) exposed cells that are arrays of objects, which numpy's format can't hold.

**Fix.** Such an array travels as a list and a shape.

**Test.** `test_pandas_values_are_taken_apart_and_built_again_unchanged`.

**Cost.** None.
