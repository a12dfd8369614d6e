# A user who could read nothing was told that every file can be read

**Found by** a model, as tester of the dashboard.

**How it showed.** A new user's page was green.

**Cause.** Without `--input` the page went by the census, which counts everyone's chunks.

**Fix.** It lists the top of the store as the viewer, and says so if nothing is there.

**Test.** `DashboardVerdictIT.aUserWhoMayReadNothingIsToldSo`.

**Cost.** One listing every 30 s.

**Wrong turns.** Asking for the first page of `fsck /` would have left a long answer open on the leader each time, and pushed out other users' listings.
