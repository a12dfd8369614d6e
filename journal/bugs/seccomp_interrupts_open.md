# A signal failed a script's `open`

**Found by** a model, as tester of the libraries' assumptions.

**How it showed.** On a confined PC with no namespaces, a Perl mapper with a timer and a scratch file failed four attempts of four.

**Cause.** Every job's opens waited for the worker's thread, since "interpreters repeat an open". Python does. Perl and the C library don't.

**Fix.** [A tracer](../diverting-shared-memory.md), whose stops no signal can fail.

**Test.** `DivertedSharedMemoryTest.norIsAnOpenThatNobodyRepeats`.
