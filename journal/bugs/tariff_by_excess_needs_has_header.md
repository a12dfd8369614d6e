# A tariff by excess needs `--has-header`

**Found by** a model, as tester of the latest fixes. `band,250,500,1000` above `1,620,540,450` is refused as data. Release 0.4.0 read it.

**Cause.** The row is one word above whole numbers, and rising figures of the size of those beneath. So is `unknown,250,500,1000` in a file of cumulative amounts with no header, [which 0.4.0 lost](record_like_triangles_header_is_lost.md).

**Still open: a fix is impossible** from the bytes, which differ only in what the word means. Adding `band` to the usual names would spare this file and not the next, and trusting any word [lost records](record_ending_in_key_word_is_lost.md) when it was tried. The refusal names the option.

**Test.** `TwoReadingsTest.aTariffByExcessHasAHeader`, a known bug.
