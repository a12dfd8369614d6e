# A message of over 256 MB was dropped, and its sender saw a time-out

**Found by** a model, trying a suspicion from [the libraries' assumptions](../library-assumptions.md).

**How it showed.** In a test, opening 9,000 files or empty folders below a long path gave one page of 34 MB. Nothing bounded the folders, so 70,000 would pass the limit. A request of 300 MB was handed to the link, which drops it.

**Cause.** Pages were cut by their number of chunks alone, and the first had every empty folder. Only the link looked at a request's size.

**Fix.** Paths and reading options count towards a page, and empty folders come in pages too. A request that no link would carry is refused before it is sent.

**Test.** `LargePutsTest.noPageOfAnOpeningGrowsWithTheLengthOfNames` and `CallerTest.aRequestThatNoLinkWouldCarryIsRefusedAtOnce`. Both failed before the fix.

**Cost.** A client of an earlier release, which is refused any answer of several pages, is now also refused one with over 16 MB of paths.
