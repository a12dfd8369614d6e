# Damaged archives were unpacked and used

**Found by** a model, as tester of the Java API and Streaming. A zip and a tar.gz with one flipped bit gave a rate of
0.11 for 0.01, and a cut tar lacked a table.

**Cause.** The library compares no checksum, takes any end of the bytes for a tar's end, and stops before gzip's
trailer.

**Fix.** A zip's entries are checked against their CRCs, and its directory against the JDK's count and the entries' own
headers. A tar needs sound headers, its end marker, and only zeros after it.

**Test.** `ShippedFilesTest.anArchiveThatIsDamagedOrCutAnywhereIsRefusedOrGivesAllItsFiles`. It failed on the old code.

**Cost.** A tar with no end marker, or two tars joined, is refused. A plain tar has no checksum of its contents.
