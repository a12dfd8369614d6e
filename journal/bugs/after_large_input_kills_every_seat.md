# A waiting job with a large input killed every seat

**Found by** a model, as tester of the day's fixes to requests.

**How it showed.** A job under `--after` over 40,000 folders ended every seat when its wait was over, and again at each start. No release had the bug.

**Cause.** The job's start went into the log in pieces, each a [sequel](../deciding-in-turn.md) of the one before. Sequels ran in the order of asking, so the check for due jobs ran between two pieces, and started the job again. The seats parsed a mixture of both records, and threw.

**Fix.** A decision's sequels run before any that were asked for earlier, so nothing can come between a record's pieces, whoever logs it. The last piece also has a checksum of the whole, and a mixture is refused like any other bad change.

**Test.** `BarrierTest.largeRecordsArriveWholeWhoeverLogsThem` and `aMixtureOfTwoRecordsPiecesIsRefused`, and `SeatsLostIT.aFollowerWithALargeInputStarts`.

**Cost.** One pass over each record of more than 1 MB, on each seat.

**On the way.** Numbering the pieces was suggested, and not built: the second piece of one record would pass for the second of another.
