# A writer destroyed the owner's files for good

**Found by** a model, as tester of rights and quotas.

**How it showed.** Bob had `--write` on Ann's folder. He could not empty her trash, but `rm --purge` went round it.

**Cause.** `rm` checked the same right with and without `--purge`.

**Fix.** Unless the user owns the folder or one above it, each file must be one that they own or pay for. Three of a writer's jobs could also push the owner's version of an output out of the trash, so each user's versions now count apart.

**Test.** `WritersTest.hePurgesOnlyWhatHeStored`, `hisReplacementsPushNoVersionOfHersOutOfTheTrash`

**Cost.** A loader that purged the owner's files must leave them to her trash.

**On the way.** Refusing every purge by a writer would leave him no way to free his quota, which counts what he stored.
