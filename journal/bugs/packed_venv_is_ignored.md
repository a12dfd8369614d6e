# A packed venv was ignored

**Found by** a model, as tester of the clients.

**How it showed.** Its `bin/python3` was a link to the analyst's own Python, so the PCs used theirs, with their own packages.

**Cause.** An archive with no working Python was taken to have packages at its top.

**Fix.** Its `site-packages` goes before the packages of the PC's Python.

**Test.** `PackedEnvironmentTest`.

**Cost.** None.
