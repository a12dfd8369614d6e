# A new client found no leader for 30 s after a switch

**Found by** a model that ran 3,000 seeds of `SwitchTest`. Seed 2866 failed, and was left out.

**Cause.** A new client can ask only the configured peers. They had crashed in the cluster's first second, before they had saved any other address, and missed the new leader's first word. Nobody had reason to call them until its reminder, 30 s later.

**Fix.** While none of the configured peers answers, the leader tells them every 5 s.

**Test.** `SwitchTest.configuredPeersThatForgotAllOthersSoonHearFromTheNewLeader`, which fails without the fix. The seed itself is back, but later changes had made it pass by chance.

**Cost.** One attempt to connect to each of them every 5 s, while all are off.
