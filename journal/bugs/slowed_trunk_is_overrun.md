# A trunk that really slowed was overrun until the leader changed

**Found by** a model, reading the journal.

**How it showed.** With a link that fell to a tenth of its best rate, the pacer stayed at six tenths for good. Shown in a unit test, not on a real link.

**Cause.** A queue was ignored while less than 60% of the best rate was delivered, since it might be others' traffic.

**Fix.** After 12 s of such a queue, senders are held to half of what is delivered, for up to 5 s. If that ends the queue twice running, the best rate is forgotten. If not, the next trial waits twice as long, up to five minutes.

**Test.** `TrunkTest.aLinkThatSlowsIsSoonNoLongerOverrunAndIsUsedAgainOnceItMends`, and `aQueueThatIsNotOursSeldomHoldsATrickleBackAndNeverSetsTheSpeed` for the other side.

**Cost.** Beside a lasting queue of others', traffic between floors is halved for 5 s now and then. A slowed link is still overrun for about 20 s.
