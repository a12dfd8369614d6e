# The dashboard was green for a user who could run no job

**Found by** a model, as tester of the dashboard.

**How it showed.** With 8 MB stored and a quota of 5, the page said "In reach", and every submit was refused.

**Cause.** The page never asked about quotas.

**Fix.** The leader's report of usage gives the caller its objection, worked out as for a submit, and with what would give way left out. The page turns red and quotes it.

**Test.** `DashboardVerdictIT.aUserWhoIsOverHisQuotaCanRunNoJob`.

**Cost.** One more request every 30 s. A user just under the quota still sees green, since the output's size isn't known.

**Wrong turns.** Comparing the columns of `df` in the page would have repeated the rule, and been red for a failed job's work, which gives way.
