# `farm.map` altered pandas results

**Found by** a model, as tester of the clients and connectors. A count beside a date became a date, and the labels False and True both became True.

**Cause.** Frames went through Arrow whole, which gives a column one type and turns labels into text.

**Fix.** A frame is taken apart. Only typed columns go through Arrow; labels, categories and objects go through the restricted pickler. numpy's matrices and record arrays, which came back as plain arrays, keep their kind too.

**Test.** `test_pandas_values_are_taken_apart_and_built_again_unchanged` sends 20 kinds of values as columns and as labels. Also `FreshTasksIT`.

**Cost.** Columns of objects are slower. An index of dates still comes back without its `freq`.
