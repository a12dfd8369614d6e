# After an upgrade, describe took away a failed job's retry

**Seen:** a job failed under 0.3.0, the office was upgraded, and an administrator ran `describe` on a large table, as the manual advises. `job retry` then said that a file which the job read had been purged. Nobody had purged anything.

**Cause:** `describe` finds types with a job, and purges that job's output. A job of 0.3.0 has no marks of what it read, so any purge erased its messages and its kept work.

**Fix:** such a job is erased only for a file that was made before it ended, or that a running job has as input. A clock that stepped back between a put and the job's end could hide a match. Leases would order the two exactly, but an ended job doesn't remember its own.

**Test:** `PurgedInputTest.butNotOneThatWasMadeAfterItEnded`.
