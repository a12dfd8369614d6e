# PCs that were switched off by day were never woken

**Found by** a model, as tester of owners and their PCs.

**How it showed.** A PC that was switched off in working hours, or while it only served, was never called to run the night's tasks.

**Cause.** Its last report had no slots, and `Waker` called only PCs whose record had some.

**Fix.** `Waker` goes by a PC's usual slots.

**Test.** `WakerTest.aPcThatWasSwitchedOffWhileItRestedIsCalledForItsSlots`.

**Cost.** If a job is waiting, such a PC may be called before the working hours end, as others already were.
