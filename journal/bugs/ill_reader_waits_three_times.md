# A task on a PC that passed no data waited out every holder three times

**Found by** the fault simulator, as soon as its readers carried out the product's own choices ([one model of a PC](../one-model-of-a-pc.md)).

**How it showed.** A reduce on such a PC spent minutes on the six holders of the job's code. Until it ended it named no run as missing, so the leader had one witness against the runs' holders where it needs two. The job of `CutOffFloorTest.aJobOutlastsALargeFloorOfThem` took over 800 s.

**Cause.** A task tried three times, to give the leader time to notice a departure. That was meant for tries that fail at once.

**Fix.** `FetchTries` gives the task back if ten seconds of trying have brought nothing. By itself that made it about 550 s.

**Test.** `ReadPlanTest.aTaskTriesThreeTimesUnlessItHasWaitedLongForNothing`, and the one above.
