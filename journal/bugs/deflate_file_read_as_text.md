# Deflate files were read as text

**Found by** a model, as tester of other systems' reported bugs.

**How it showed.** A zlib file of level 3 gave 197 lines for 5,000.

**Cause.** The signature knew only the headers of some levels, and bare deflate has none.

**Fix.** The start of the file is inflated on trial. With zlib's header it is read as such; a small bare stream that ends exactly at the end of the file is refused as binary.

**Test.** `DisguisedFilesTest.zlibOfAMiddleLevelIsUnpackedOrRefused`

**Cost.** None.

**On the way.** Adding the header `x^` to the signature would have taken text that starts so.
