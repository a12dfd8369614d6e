# A resumed listing still showed half of a day

**Found by** a model, as tester of a change. The reader paused for a minute between two pages.

**Cause.** [The count of namings](gateway_listing_shows_half_of_new_day.md) lived only in the paused walk, which the gateway forgets.

**Fix.** The continuation token carries it.

**Test.** `GatewayWholenessIT`.

**Cost.** None. The first version of ListObjects has no token, so there it holds only while the walk is remembered.
