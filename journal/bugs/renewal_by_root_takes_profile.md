# A renewal by root took an analyst's profile

**Found by** a model, as a tester.

**How it showed.** The analyst could no longer read it.

**Cause.** A private file is replaced by a new one, which belongs to whoever writes it.

**Fix.** Root gives the new file the old one's owner.

**Test.** `PrivateFilesTest`.

**Cost.** None.
