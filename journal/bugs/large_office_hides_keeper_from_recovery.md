# In an office of over 128 peers, a recovery could fail to ask a keeper

**Found by** a model, as tester of the operator's tools, by reading.

**How it showed.** In the simulator, a peer that was named with `--peer`, or that only a laptop knew as a keeper, was never asked once 200 other peers had been heard of. It was not tried on real processes.

**Cause.** The survey asked whoever was in the address book at each round, and that holds 128. One answer can name as many.

**Fix.** The survey itself remembers each peer that is named to it, and each seat, standby and keeper that anyone tells of. A laptop's hints keep those apart from the other peers.

**Test.** `RecoveryTest.aPeerThatIsNamedOrSaidToBeAKeeperIsAskedHoweverManyOthersAreHeardOf`.

**Cost.** None. Asking every peer that is heard of was rejected: thousands of handshakes would delay the answers that matter.
