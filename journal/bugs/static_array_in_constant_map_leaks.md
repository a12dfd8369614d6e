# An array in a constant map was shared by tasks

**Found by** a model, as tester of the Java API and Streaming. Twelve tasks each added 100 to an array in a `Map<String,
?>`, and the total was 3,300.

**Cause.** A field passed for a constant unless its type named an array or `Object`.

**Fix.** Open wildcards, raw collections, `Serializable` and `Cloneable` count as variables too, and so does a lambda
that keeps anything but immutable values.

**Test.** `JobCodeTest`. It failed on the old code.

**Cost.** Such jobs get new classes for each task.
