# A list of claims erased policies

**Found by** a model, as tester of admitted and suspected bugs.

**How it showed.** A file headed `claim_id` was accepted for the key `policy_id`.

**Cause.** The names were compared only where the first line might be a key, which is never so for numbers.

**Fix.** The column must have the key's name, as the manual always said.

**Test.** `ErasureRequestsIT.aKeyThatMayHaveBeenMisreadErasesNothing`

**Cost.** A list with another header is refused.
