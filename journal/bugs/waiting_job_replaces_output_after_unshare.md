# A waiting job replaced an output after its right had gone

**Found by** a model, as tester of rights.

**How it showed.** A job that waited with `--after` replaced the owner's output, though its user could no longer write there.

**Cause.** A submit, the end of a wait and a retry each had their own checks. The second never looked at the output, whose name was already reserved.

**Fix.** Both late starts go through `LateStarts`, which asks what a submit does. `Namespace.checkMayReplace` is a submit's check of the output, less the one for reservations.

**Test.** `LateStartsTest` makes eight kinds of change before a waiting job's start and before a retry.

**Cost.** None known.
