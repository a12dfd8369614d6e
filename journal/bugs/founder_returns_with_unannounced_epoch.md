# A founder's unheard epoch undid the old seats' work

**Found by** a model, as fixer of restores, by reading.

**How it showed.** `admin recover` told the only running PC to begin an epoch, and it lost power before anybody heard. The old seats were switched on and used. When the founder came back, they gave up all that they had acknowledged.

**Cause.** An epoch was in force from the moment that it was on the founder's disk.

**Fix.** Until another PC has joined an epoch or a client has changed it, its charter names what it was made from, and the founder's directory doesn't save it. Such a `LoneEpoch` runs for 5 s after the order, and beyond that only if somebody has shown that they know of it since the founder last started or slept. It stops on hearing a leader of an older epoch, who then has its log set aside. To a later recovery it is its origin, so it neither outranks the old seats' newer changes nor is lost as a catalogue.

**Test.** `LoneEpochTest`: a power cut, a sleep or a cut at each step of the founding, with the old office working or dark at the return.

**Cost.** `admin recover` takes half a second more. If a founder that is still alone restarts, the office waits for a command from the profile that ran the recovery, and `status` says so. If the old seats win, profiles that met the epoch [must hear so from the founder](voided_recovery_locks_profiles_out.md).

**On the way.** One more confirmation only moves the window: whichever message is last can be lost. What remains is the nature of a recovery: once the command has said "Recovered" and the epoch is used or spreads, old seats that ran unaware of it are set aside. The first version kept its witness through a sleep, and answered the questions that had queued up meanwhile; the test caught that.
