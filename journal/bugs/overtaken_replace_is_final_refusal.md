# A `replace` that lost a race was a final refusal

**Found by** a model, as tester, under load: 126 of 1,185 calls of `Deskfarm.replace` threw `RefusedException`, though asking again helped. Nothing was lost.

**Cause.** Of two puts to one name the first to commit wins, and the other is told that the name exists. That is final only for a put that may not replace.

**Fix.** A put that was allowed to begin, and then loses its lease, or its name if it replaces or syncs, is refused as `CHANGED`, which is a plain `IOException`. It isn't repeated for the caller, who may not want to undo the winner's work.

**Twins,** found by reading every refusal that says to ask again, and not run: a lease that expired or was closed by a recovery, and a fault of the coordinator's own. They are plain `IOException`s too. A name that a running job holds stays a refusal, since only that job's end helps.

**Left, for there was no time.** Two rarer refusals still say to ask again and are a `RefusedException`: job code that went before its submit (`CodeShelf.use`), and a plain `put` whose name was meanwhile made with other accents. Neither was shown.

**Test.** `EmbeddedClientIT.aReplaceThatIsOvertakenIsNoFinalRefusal`.

**Cost.** None.
