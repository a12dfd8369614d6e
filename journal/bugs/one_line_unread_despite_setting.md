# One unread line was excused whatever the job said

**Found by** a model, as tester of the known issues and reports. The mapper `true` committed nothing for one record,
with `stream.unread.input.is.failure=true`.

**Cause.** Mappers always had a tolerance of one line.

**Fix.** A job that gives the setting gets no tolerance, as for the reducer `head`.

**Test.** `BrokenScriptsTest.evenOneLineMustBeReadIfTheJobSaysSo`. It failed on the old code.

**Cost.** None.

The default stays. Hadoop's generators are given one line to ignore, and nothing tells them from a broken mapper whose
files all have one line.
