# During an upgrade, a job was told to use an option that was refused

**Found by** a model, as tester of the fixes to input.

**How it showed.** With the seats upgraded and one laptop away, the newer PCs ran the tasks, and asked for `--date-columns`. The submit refused that option until the laptop was upgraded.

**Cause.** Two fixes of one hour met. One made the reader demand the option, and the other refused it below level 2.

**Fix.** A submit may have it once the newer release's PCs do the work. Should the older ones get the work back, they are given no task of that job.

**Test.** `NewOptionsTest`.

**Cost.** Such a job then waits until the newer PCs work again, and its status does not say why. A put still needs level 2.

**From 0.4.0** an office runs [one release at a time](../one-release.md), so the tests named here have gone.
