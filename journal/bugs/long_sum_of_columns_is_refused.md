# A sum of 120 columns was refused

**Found by** a model, as a tester of SQL.

**How it showed.** It was "nested too deeply", as were 100 pairs of keys joined by OR.

**Cause.** Protobuf reads only 100 levels, so the planner allowed 80.

**Fix.** ORs are flattened, and `DeepExpressions` writes any other deep expression as a list of steps.

**Test.** `LongStatementsTest.aChainIsAnswered`.

**Cost.** A stated limit of 400 levels.
