# `put --replace` left a compressed file's lost text lost

**Found by** a model, as tester of recorded suspicions. Every copy of the stored text was damaged. The put exited 0, and
a job over the file waited for ever.

**Cause.** Clients were never told of the objects that hold a compressed file's text.

**Fix.** They can ask for them, and the put needs three sound copies of those too.

**Test.** `CopiesIT.theStoredTextOfACompressedFileIsCheckedAndReplacedToo`. It fails with the fix taken out.

**Cost.** The text's copies are read as well.
