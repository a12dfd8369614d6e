# A mistyped wait kept every desktop away for 17 hours

**Found by** a model, as tester of the operator's tools.

**How it showed.** After `admin policy owner_idle_seconds=60000`, every desktop stood aside. There was no leader to take the correction, and no peer to hear it.

**Cause.** The policy took up to a day, and only a running peer hears a policy.

**Fix.** The office's value is refused above an hour, and a larger one that an earlier release logged counts as an hour. A PC's own line may still be a day.

**Test.** `OtherUsersIT.aWaitOfManyHoursForEveryPcIsRefused`.

**Cost.** A mistake can still cost an hour. An office that wants more must set it on each PC.

**On the way.** Letting a free PC serve during the wait would cure that too, but would change what owners were promised.
