# `CREATE TABLE AS` stored an ambiguous column as text

**Found by** a model, as a tester of the fixes to loading.

**How it showed.** The greatest of 8, 30 and 200 was then 8.

**Cause.** The check followed the plan's doubts after the client had cleared them.

**Fix.** The planner notes once why an answer can't be stored.

**Test.** `TableLoadingIT.noTableIsMadeOfAnAmbiguousColumn`.
