# A writer's `trash empty` freed nothing, and didn't say so

**Found by** a model, as tester of rights.

**How it showed.** A writer's replaced files in another's folder filled his quota. `trash empty` exited 0 in silence.

**Cause.** He pays for what he stored, but the trash is the folder owner's, as her guard against her writers.

**Fix.** The command says how much stays charged to him, and who can empty it. He can still avoid the charge with `rm --purge`.

**Test.** `QuotasIT.aWriterIsToldWhoCanEmptyTheTrashThatHeIsChargedFor`

**Cost.** None.

**Passed over.** Charging the owner, whose quota any writer could then fill.
