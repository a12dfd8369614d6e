# A PC without zone files computed in UTC

**Found by** a model, as tester of the clients.

**How it showed.** With `--cmdenv TZ=America/New_York`, equal times fell on two days.

**Cause.** The C library falls back in silence.

**Fix.** A zone that the PC lacks is its failure, as a missing interpreter is. A locale that it lacks is only [a doubt](../disturbed-tasks.md), so that a command which names one in passing still commits where no PC has it.

**Test.** `DisturbancesTest.aZoneOrLocaleThatThePcLacksIsNoticed`.

**Cost.** A misspelt zone now fails the job.

**Left.** A zone that the script sets by itself is not seen.
