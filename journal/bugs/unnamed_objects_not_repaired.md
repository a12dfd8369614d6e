# Objects that waited for `admin recover` were not repaired

**Found by** a model, as tester of recovery, as a lead. Another, as fixer, showed it.

**How it showed.** In the simulator, the catalogue was lost and begun again, and a put was not yet brought back. Its five holders then lost their disks, 45 s apart. The put was gone.
A file waits like that while one of its chunks is on a PC that is off, or while nobody has noticed that the seats were put back to a backup.

**Cause.** Repair goes by the catalogue, which lists neither these objects nor their holders.

**Fix.** `UnnamedSurvey` counts their copies in the present peers' inventories. `UnnamedRepairer` fetches the tag of one that is short, has the source read it and tell its size, puts the tag on another peer, reads it back, and orders the copy.
It logs nothing and deletes nothing, so a step that is cut short is found again. Parity has no tag, and is passed over.

| Option | Verdict |
|---|---|
| Enter the objects in the catalogue, with no name | It would take any peer's word for ids and sizes, and fill the seats' memory. Salvage, discarding and the tags' sweep all take the catalogue to mean "decided" |
| Keep three present copies | Nobody knows what absent PCs hold, so every evening would copy a third of these objects, and nothing trims them. It is three while all PCs are present, and two otherwise |

**Test.** `UnnamedRepairTest`. Its first two cases fail without the fix, under all five seeds. The simulator's seeds from 4,000,000 run with it.
On eight real peers, a chunk that waited kept three copies while its four holders lost their disks in turn.

**Cost.** Unnamed files may take more room until they are named or discarded, but none of a disk's last 15%. The copies take repair's usual share of the links, 16 at a time.

**On the way.** At first, while no disk had room, each survey had the sources read their copies again for their sizes. The third case shows that.

**Tags were left out at first,** in two ways that each lost a file. A chunk that the catalogue had in an unfinished put was repaired as such, and its new copies got no tag.
And a copy counted whether or not it had a tag, so with five copies the last tag could go before anything was repaired. That one was found by reading, while the first was being fixed.
Now the survey also counts each unnamed tag, from the sweep's lists, and `TagRelay` copies it to every present holder, and to three PCs at least.
The tests are `newCopiesGetTagsThoughTheCatalogueHasThePutAsUnfinished` and `itsTagOutlivesTheOnlyHoldersThatHadIt`.
