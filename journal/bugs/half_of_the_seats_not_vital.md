# `status` didn't warn of a site with half of the seats

**Found by** a model, which killed a site that had three of six seats. The office stopped, though `status` had named no vital site.

**Cause.** It asked whether the place had a majority, and not whether the rest had one. Those differ when the seats are even in number.

**Fix.** Half is enough for the warning.

**Test.** `StatusTextTest`.
