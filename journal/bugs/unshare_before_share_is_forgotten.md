# Closing a part before sharing its folder did nothing

**Found by** a model, as tester of rights and quotas.

**How it showed.** `unshare /claims/medical` and then `share /claims` both exited 0, and the part was open.

**Cause.** A name was withheld only if the folder above had it at that moment.

**Fix.** An `unshare` that finds no grant at its path withholds the name. `share` says which part it leaves out.

**Test.** `ClosuresTest.aPartCanBeClosedBeforeItsFolderIsShared`

**Cost.** None.

**On the way.** An `unshare` that undoes the part's own `share` still leaves no mark, so a later share of the folder covers the part.
