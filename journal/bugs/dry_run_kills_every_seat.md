# `admin recover --dry-run` ran every seat out of memory

**Found by** a model, as tester of the operator's tools. The cluster was healthy, with a large load of files since its last snapshot.

**Cause.** To date a log, a seat parsed and kept all its records, eight times over.

**Fix.** It parses only the last.

**Test.** `StoredSeatTest.aSurveyParsesOnlyTheEndOfTheLog`. The tester's script holds, though the seats now admit 450,000 of its files and not 650,000.

**Cost.** None known.
