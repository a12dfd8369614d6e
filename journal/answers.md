# At most once, and refused means not made

A request is repeated until it is answered, so the log remembers answers: 256 for each of 10,000 callers. Three things broke the rule that a change is made at most once, and never if it was refused.

| Hole | Cure |
|---|---|
| A dropped caller looked like a new one | Changes are numbered. A reply gives the next number as a stamp, and a change carries one from before its first sending. A caller that the log doesn't know, with a stamp no later than the last change of any dropped caller, is told "forgotten" |
| A dropped answer was called a refusal | It is "forgotten" too, which reaches the user as an unknown outcome. The client keeps its changes within 256 requests of its oldest unanswered one, so this should never be needed |
| The leader refused some changes without the log, while another copy of the request might be granted | Every refusal of a stamped change is logged, so all copies get one answer. Only a caller who may not be heard at all is refused directly |

## Options

| Tried or weighed | Why not |
|---|---|
| The client's clock | It stops during sleep, and timeouts may be hours long |
| A cap on requests in flight | 256 others can still overtake one that is stuck |
| Sending a change unstamped, and stamping it if the leader objects | Once it has been sent twice, the client can't tell the objection to the first copy from one to the second. A greeting first costs a round trip, and has no such case |
| Marking repeats, and logging only their refusals | The first copy's refusal may arrive while the second is being granted |
| Comparing the stamp only when the caller is unknown | A dropped caller's next change makes it known again, and its old repeat would then pass. Each caller keeps the horizon from when it came |

A stamp is used for 10 s, after which a change greets again. An older one would be as safe, but an idle Java client would then hear "unknown" for a change that it had sent only once.

The simulator's new check of refusals at first failed every seed: it has no notary, so the certificate for a new user is refused after the user has been logged. That case is excused. The simulator never reaches either limit; unit tests do.
