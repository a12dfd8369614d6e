# `admin switch --stop` exited 3 although the office had gone on

**Found by** a model, as tester, once, on a busy machine with the next release unpacked beside the first.

**How it showed.** After 74 s the command said "the seats have not stopped", and to run it again. The office was running the next release.

**Cause.** The command looked only for stopped seats. Peers that have a later release take up a stop at once, so that state can fall between two roll calls.

**Fix.** A roll call also gives the release that the office's leader has announced. If that is a later one, the command says so and exits 0.

**Test.** `SwitchTest.aClientThatMissedTheStopLearnsWhichReleaseTookItUp` shows that no seat then reports a stop, and that the roll call names the release. It covers the roll call, not the command.
