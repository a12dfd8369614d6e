# A writer's output locked the owner out of her folder

**Found by** a model, as tester of rights and quotas.

**How it showed.** Ann could neither query, replace, move nor remove her folder once Bob's job had written there. After `unshare` he still added files.

**Cause.** Removing needed the right to read, and owning an output gave the right to write in it.

**Fix.** An output in another's folder has that folder's writers and no others, and the folder's owner can always remove or replace it. See [the design](../rights-that-hold.md).

**Test.** `WritersTest.sheCanBeRidOfHisOutputWithoutReadingIt`, `hisOutputIsNoFootholdOnceHeIsUnshared`

**Cost.** An unshared writer can't remove his own output there. A query or sync of the folder is still refused until the output is shared or gone.
