# `farm.map` lost the analyst's way of rounding

**Found by** a model, as tester of the clients and connectors. A module set `ROUND_HALF_UP` as it was imported, and the PCs rounded half to even.

**Cause.** A module travels as its values, so what its import did to the process doesn't happen on the PCs.

**Fix.** The caller's `decimal` context is shipped with the call.

**Test.** `test_decimals_are_rounded_as_the_caller_rounds_them`.

**Cost.** None. Other packages' settings still stay behind, as the manual says: nothing shows which a module has changed.
