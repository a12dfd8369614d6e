# A command ran a second time on a spent pipe

**Found by** a model, as tester of upgrades and the operator's tools. With the next release installed, `admin policy --subnets /dev/stdin` exited 0 and erased the table.

**Cause.** A command learned the office's release from its first refusal, and was then run again by that release, although it had read its input.

**Fix.** If any argument is `-` or names something that is neither file nor folder, the office is asked for its release before the command begins, and the command is never run again afterwards. That is one place for every command.

**Test.** `SwitchIT`, in `requireHandoverBeforeWork`.

**Cost.** One more connection for such a command, only while two releases are installed. If the office doesn't answer, it waits twice.

**Wrong turns.** Asking first for every command would have made `status` wait half a minute longer just when there is no leader.
