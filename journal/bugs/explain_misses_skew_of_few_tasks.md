# `job explain` missed the skew of a job with few tasks

**Found by** a model, as tester of the dashboard.

**How it showed.** One of three reducers got 98% of the rows, and "No time was lost to skew".

**Cause.** The largest was compared with three times a mean that included it. Of three or fewer, none can pass that.

**Fix.** It is compared with the mean of the others.

**Test.** `JobReportsTest.anOutlierIsMeasuredAgainstTheOthers`.

**Cost.** A tiny job with two reducers may be told of a skew that cost nothing.
