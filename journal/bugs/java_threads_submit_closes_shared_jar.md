# Submits from one jar closed it under each other

**Found by** a model, as tester of the clients and connectors. Some threw "zip file closed".

**Cause.** `URLClassLoader.getResourceAsStream` uses the JDK's one cached open jar for a path, and closing any loader closes that.

**Fix.** A job's loader opens its resources without the cache.

**Test.** `JobInspectorTest.oneInspectionsEndDoesNotCloseTheJarUnderAnother`.

**Cost.** The jar is opened for each resource.
