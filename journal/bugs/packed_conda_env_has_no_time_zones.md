# A packed conda environment had no time zones

**Found by** a model, as tester of the clients.

**How it showed.** `ZoneInfo("Europe/London")` raised in the cookbook's environment.

**Cause.** conda-pack leaves a placeholder for the environment's folder, for `conda-unpack` to replace.

**Fix.** Variables name the zones, the certificates and the data of PROJ and GDAL. `conda-unpack` isn't run, since tasks share a read-only copy whose checksums are watched. Other files with the placeholder stay as they are.

**Test.** `PackedEnvironmentTest`.

**Cost.** None.
