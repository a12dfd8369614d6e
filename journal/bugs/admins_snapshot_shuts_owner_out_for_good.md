# Nobody could let an owner into an administrator's snapshot of her folder

**Found by** a model, as tester of the fixes to rights.

**How it showed.** The folder had a guest's private output. Once the folder had changed, no command opened the snapshot to its owner.

**Cause.** [Its limits bind her](admins_snapshot_opens_private_output.md), and they are fixed when it diverges.

**Fix.** An administrator's `share` of the snapshot with its owner lifts them for her.

**Test.** `ClosuresTest.anAdministratorCanLetAnOwnerIntoHerSnapshot`

**Cost.** She then reads the guest's output too, since a snapshot has one audience. Until then she reads none of it, and `snapshot create` doesn't say so.
