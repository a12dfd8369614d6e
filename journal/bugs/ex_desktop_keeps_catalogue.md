# A seat that joined again as a laptop kept the catalogue

**Found by** a model, as tester of the operator's tools. Its log still had every name and key in the clear.

**Cause.** Only a verdict of the seats erased a log, and a laptop is never given one.

**Fix.** `peer join` erases the seat's files once it has been admitted. A desktop keeps those that were set aside. A
revoked PC that never joins again still has its log.

**Test.** `UsedFolderIT` and `FormerPeerTest`. Neither was run with only this fix taken out.

**Cost.** None known.
