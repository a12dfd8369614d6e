# A stop for one number shut out every lower release

**Found by** a model, as tester of upgrades and the operator's tools. After the manual's `admin switch 0.5.0 --stop`, a release 0.4.1 had no leader, and a recovery lasted until the next restart.

**Cause.** The number must be typed before the update shows the real one, and it was logged as the least release that may lead.

**Fix.** A stop logs the lowest number after the office's own, marked "or later". A PC with releases side by side takes the earliest later one that it has. 0.4.0 logs the typed number, and doesn't log whether it stopped or switched, so there [a recovery calls the stop off](recovery_after_stop_loses_later_changes.md).

**Test.** `SwitchTest.anyLaterReleaseTakesUpAnOfficeThatWasStopped`.

**Cost.** The number that is typed with `--stop` is only checked and recorded.
