# During an upgrade, `--date-columns` was accepted and ignored

**Found by** a model, as tester of the operator's tools.

**How it showed.** While the older release's PCs ran the tasks, policy numbers reached a script as dates, and the job committed.

**Cause.** A request can name the feature level that it needs, and both releases refuse one that is too high. No client ever named one.

**Fix.** A submit or a put names level 2 if its reading options have any field that the older release lacks, so a later option is covered too.

**Test.** `LevelNeededTest`.

**Cost.** Those options are refused for part of an upgrade. At first that was [too large a part](rollout_demands_option_it_refuses.md).

**From 0.4.0** an office runs [one release at a time](../one-release.md), so the tests named here have gone.
