# zstd with a long window was called damaged

**Found by** a model, as tester.

**How it showed.** A sound file from `zstd --long=28` failed its job so. One that began with a skippable frame was called binary.

**Cause.** The library's default limit is 128 MiB, and each of its errors was taken for damage.

**Fix.** The window may be as large as the task's memory, and a larger one is named as the cause. The same goes for xz.

**Test.** `PackedFilesTest.aLongWindowIsReadIfItFitsAndIsOtherwiseNamed`

**Cost.** None.
