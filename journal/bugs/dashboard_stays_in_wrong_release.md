# The dashboard stayed in the wrong release

**Found by** a model, as tester of upgrades and the operator's tools. Between installing and switching, all its data answered 503.

**Cause.** It asked the office nothing before it served, so no refusal reached the handover. `admin recover` had the same gap.

**Fix.** The dashboard greets the office before it prints its link. `admin recover` hands over to the release that all who answered run, or to one that has taken over.

**Test.** `SwitchIT`, in `requireHandoverBeforeWork`.

**Cost.** With no leader, the link comes 5 s later, and the release isn't learned.
