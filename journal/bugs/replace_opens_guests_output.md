# A put in place of a private output opened it

**Found by** a model, as tester of the fixes to rights.

**How it showed.** Someone fetched a guest's private output, corrected it and put it back, by itself or with its folder. All the folder's readers then read it. If the guest did so, it became the folder owner's too (`guest_correcting_own_output_opens_it`).

**Cause.** [An earlier fix](guests_output_stops_owners_sync.md) dropped another owner's limits, on the guess that a put brings other data.

**Fix.** That is undone. And a private output that its own owner replaces stays his.

**Test.** `ClosuresTest.aPutInPlaceOfAGuestsOutputKeepsItsLimits`, `andItStaysHisIfHePutsIt`

**Cost.** New data under that name is closed until its owner shares it.
