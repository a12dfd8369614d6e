# `farm.map` changed some frames

**Found by** a model, as tester. A subclass of `DataFrame` came back plain, without its attributes. An index lost its `freq`, and Arrow-backed decimals became objects.

**Cause.** Results travel as data, and only values, labels and `attrs` were taken.

**Fix.** The user's own subclass travels by its number, like any own class, with its attributes. A frequency travels as its kind and settings, since its short name has no holidays. An Arrow-backed column stays in Arrow.

**Tests.** `test_own_kinds_of_frames_and_series_keep_their_class_and_attributes` and `test_frequencies_and_arrow_types_are_kept`, in `PythonIT`.

**Cost.** An installed package's subclass, and an attribute that isn't data, are now refused by name. They were dropped in silence.
