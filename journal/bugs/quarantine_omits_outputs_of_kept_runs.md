# A quarantine left out the outputs that reused the PC's runs

**Found by** a model, reading the code.

**How it showed.** In the simulator, a PC mapped for the first night of an incremental job and did nothing in the second. Its quarantine named only the first output, though the second holds the same records.

**Cause.** `Provenance` followed only the records of won tasks. Kept runs become winners without one.

**Fix.** The commit's record also notes the makers of the kept runs and of the base that the job still uses. This holds from feature level 2.

**Test.** `IncrementalTest.aQuarantineNamesTheOutputsThatReusedThePcsRuns`, with and without a base. All seeds fail without the fix.

**Cost.** None.

**On the way.** An output that merely read a listed output as its input is still not listed.
