# Joined zips were read to the first one's end

**Found by** a model, as a tester who followed up hunches.

**How it showed.** Of 200 lines in two zips joined with `cat`, a job saw 100.

**Cause.** Nothing looked past the record that ends an archive.

**Fix.** Anything but padding there is refused.

**Test.** `MisleadingTextTest.aSecondZipAfterTheFirstIsNotPassedOver`.

**Cost.** None.
