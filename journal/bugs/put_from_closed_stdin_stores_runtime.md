# `put -` with no standard input stored a file of the runtime

**Found by** a model, as tester of the clients.

**How it showed.** `put --replace - /rates.csv <&-` stored the JDK's `modules` file, and crashed.

**Cause.** A closed descriptor goes to the first file that the JVM opens.

**Fix.** The launchers open /dev/null on each closed one: input and output the wrong way round, so that using them fails.

**Test.** `CommandEdgesIT.aClosedStandardInputIsEmptyOrRefused` and `aClosedStandardOutputIsAFailure`.

**Cost.** None.
