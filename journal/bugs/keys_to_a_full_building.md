# With a site dark, half of the keys went to a building with no room

**Found by** a simulated night of 500 PCs, which took 112 minutes and ran 666 finished maps again.

**Cause.** A job waited for woken PCs only if its zones had different parts of their PCs present. Two buildings that were equally empty had their shares cut after 2 s.
Both then seemed short of room, and since the shortfalls were summed, all shares tied.

**Fix.** A long job across sites waits whenever one of them has many PCs away. Where every zone is short of room, the keys go by room.
[The whole company's night](../whole-company.md#a-dark-building) has each step's figure.

**Tests.** `NightTest.andAlsoIfBothHaveAsManyPcsAtFirst` fails without the first change, and `BandSharesTest.zonesThatAllSeemShortOfRoomShareTheKeysByWhatTheyHave` without the second.
