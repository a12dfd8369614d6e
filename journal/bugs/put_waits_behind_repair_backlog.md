# A put's answer waited behind all other repair

**Found by** a model, as tester of [the wait for three tagged copies](holder_absent_at_commit_has_no_tag.md), on real processes. That fix caused it.

**How it showed.** During a drain, a 4.5 MB put of which one holder left took 30 s, or exited 3 after 68 s.

**Cause.** The copy that it awaited joined the line of all lost copies.

**Fix.** Such copies have a line of their own, the first in the share of each link that is not kept for last copies. A first try put it in the urgent share, and the put still exited 3.

**Test.** `AwaitedCopiesTest`.

**Cost.** A put still exits 3 if one of its own chunks is a last copy and waits behind many others, or if it waits that long behind a large commit.

**Later.** [A commit waits for no repair](../confirmations.md) any more, so the rule and its test have gone.
