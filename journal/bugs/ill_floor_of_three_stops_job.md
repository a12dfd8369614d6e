# A job never ended if a floor of three PCs passed no data

**Found by** a model, as fixer, in a sweep of office sizes for [another bug](ill_readers_rerun_finished_maps.md). Shown in the simulator only.

**How it showed.** The reduces of that floor's band went from one floor to the other every minute, for ever.

**Cause.** A run's holders were doubted only if readers on two floors both missed it. Each of the three PCs held all of their floor's runs, so none of them missed one.

**Fix.** A last resort in `Standstills`: after ten minutes of that, one reader's word is enough. The reader on the floor that last stored a task's output is preferred.

**Test.** `CutOffFloorTest.aJobOutlastsAFloorOfThreeThatFailsAfterTheMaps`.

**Cost.** Such a job takes 13 to 17 minutes longer.

**On the way.** Believing both readers also ended the job, but the ill one had sound holders doubted: in 9 of 48 runs a map ran again for nothing, against 2 now.
