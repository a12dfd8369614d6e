# A PC that came back ran tasks in a paused office

**Found by** a model, reading the manual's stated limits.

**How it showed.** A PC was away when the office was paused. On its return it ran a waiting job's mapper.

**Cause.** It offered the slots of the policy that it last knew. A new policy is followed after a second or more, so that 4,000 PCs don't all reconnect at once.

**Fix.** A policy that comes with a session's first orders was missed, and is followed at once, before any task has a slot.

**Test.** `MissedPolicyIT`.

**Cost.** None.
