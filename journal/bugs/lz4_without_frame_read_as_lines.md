# lz4 with no frame was read as lines

**Found by** a model, as tester.

**How it showed.** 18,572 rows committed as 23,210 lines of rubbish.

**Cause.** Binary files were told by the odd control bytes of their first KB, and lz4 starts with plain text.

**Fix.** `BareBlocks` walks the first 128 KiB as lz4 and as snappy: in text, the first reference points before the start. A file with any odd byte in its first KB is also judged by the share of them in 128 KiB.

**Test.** `PackedFilesTest.aBlockWithNoFrameIsRefusedHoweverLittleItWasCompressed`

**Cost.** None found: 10,000 random texts in five alphabets still pass.

**On the way.** Looking further was not enough. In 64 KB of lz4 the odd bytes were 7% for claims and prose, but 1.9% for random numbers, and under 0.1% for hex digests or one repeated line. The limit is 2%. Raw arrays of numbers can still pass.

A block of under 270 bytes with no reference passed at first. It is now known by lengths that fit the file exactly and are not text in UTF-8 (`PackedFilesTest.soIsOneThatIsTooShortToReferBack`).
That leaves lz4 of 2 to 7 bytes and snappy of 9 or 10, whose lengths are printable: `Paris` and a line break is a valid block.
