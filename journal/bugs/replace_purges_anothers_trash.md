# One user's replacements purged another's trash

**Found by** a model, as tester of the clients.

**How it showed.** Ann had two old versions of /out in the trash. After Bob had run three jobs into /out, she had none.

**Cause.** `Trash.add` kept the latest two replaced outputs of a path, whoever owned them.

**Fix.** From feature level 2 it counts by path and owner.

**Test.** `NamespaceTest.anothersReplacedOutputsPushNoneOfYoursOutOfTheTrash`.

**Cost.** A name that several users take in turn keeps two versions for each, for three days.
