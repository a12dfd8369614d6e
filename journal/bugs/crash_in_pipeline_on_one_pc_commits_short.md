# A crash in mid-pipeline on one PC went unnoticed

**Found by** a model, as tester of the core.

**How it showed.** Under `sh`, the middle tool of a pipeline died of SIGILL on one PC of four. The job committed without 40 of 160 records, though its log said "Illegal instruction". 0.4.0 does the same.

**Cause.** Only complaints of missing programs, and the kernel's kills for memory, raised a doubt.

**Fix.** `SystemTexts` asks the C library for its texts for all errors and for the signals of a crash. A line of standard error that has one is a doubt.

**Test.** `DisturbancesTest.whatMayBeThePcsFaultIsDoubted`.

**Cost.** A sound task whose log has such a text, or just the word "Killed" or "Aborted", runs again on other PCs.

**Wrong turns.** The texts of all signals were used first. "Terminated" and "Stopped" are ordinary words of insurance. [Bash is still silent](bash_hides_crash_in_pipeline.md).
