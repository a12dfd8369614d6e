# A harmless doubt excused a missing tool

**Found by** a model, as tester of a change. No PC had the job's locale, and two of three lacked a tool. Their empty outputs committed.

**Cause.** A PC was either sound or doubting, so the one with the tool was no witness.

**Fix.** Any PC with fewer doubts is a witness, and an output with more can't count while such a PC has done better and is present.

**Test.** `DoubtedOutputsTest.aDoubtThatAllShareExcusesNoOther`.

**Cost.** Doubts are counted, and not compared, so two PCs that each lack another tool still agree.
