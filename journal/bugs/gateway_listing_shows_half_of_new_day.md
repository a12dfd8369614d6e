# A gateway's listing showed half of a new day

**Found by** a model, as tester of the specifications. A sync committed between two pages.

**Cause.** A listing reads each folder when it gets there.

**Fix.** It notes the store's count of namings when it begins, and gives 412 if a later folder has anything newer.

**Test.** `GatewayWholenessIT.aListingHasAllOfANewDayOrNone`.

**Cost.** One more request for a recursive listing, which must be repeated if a file arrives in its midst. A client that lists each folder by a request of its own still sees each at its own moment.

**Wrong turns.** Leaving the newer files out would have dropped a file that was replaced, as opposed to added.
