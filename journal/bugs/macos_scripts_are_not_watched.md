# On macOS, unread input passed and `kill 0` reached the peer

**Found by** a model, on reading the fixes for Linux.

**How it would show.** A script that stopped with under 64 KB unread committed without those lines. One that signalled its process group stopped the peer.

**Cause.** Only Linux had a pipe of our own, and a group for each script and worker.

**Fix.** Every Unix gets that pipe, named under `/dev/fd` where there is no `/proc`, and the worker's `setpgid`. macOS has no `setsid`, so its Perl
gives a script a group. With no Perl the signal ends the worker, and the attempt fails.

**Test.** `OtherPlatformTest` runs that code on Linux, and fails without the fix. There was no Mac, so `/dev/fd` and the C library there are untested.

**Cost.** Perl's start for each script on macOS.
