# A reflective call reached later tasks

**Found by** a model, as tester of the known issues and reports. Tasks that set a security property by reflection came
to 3,400 for 1,200.

**Cause.** A worker was kept if a list of the JDK's settings was unchanged, and the list lacked this one.

**Fix.** A worker ends with a task that has loaded a class which calls methods by reflection or looks up method handles.

**Test.** `IsolationTest.fourTasksInTwoSlotsEachFindANewProcess` and `JobCodeTest`. Both failed on the old code.

**Cost.** Jobs with libraries such as Jackson start a JVM for each task, at about three CPU seconds.

A longer list would miss the next registry, and looking for class names in strings would miss a computed name.
