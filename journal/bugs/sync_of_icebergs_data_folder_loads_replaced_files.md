# A table loaded the `data` folder of an Iceberg table

**Found by** a model, as a tester of the fixes to loading.

**How it showed.** The deleted row came too, and the others twice.

**Cause.** Logs were sought only below the source.

**Fix.** They are sought above a local source too.

**Test.** `TableLoadingIT.aLogAboveTheSourceCountsToo`.

**Cost.** A log above an S3 prefix is still not seen.
