# A recovery after a stop made changes that the next release gave up

**Found by** a model, as tester of upgrades and the operator's tools. An update was put off after `admin switch --stop`, and the administrator recovered. The later update then had no leader.

**Cause.** The founder ran a new epoch while still counting itself as handed over. Switches were ordered only by release, so the second stop was no news, and nobody took a snapshot for it.

**Fix.** A recovery calls the switch off in full. Switches are ordered by epoch first, and once the new epoch is established its founder announces a switch to its own release. The command refuses if a PC has gone on with the later release, and needs `--from` while a holder is silent.

**Test.** `SwitchTest.aRecoveryCallsOffASwitchThatNoReleaseTookUp`, and `SourceChoiceTest.aSwitchIsCalledOffOnlyIfNoHolderCanHaveGoneOnWithIt`.

**Cost.** None.

**Wrong turns.** Refusing the recovery is simpler, but leaves no way out of [a mistyped number](stop_for_higher_number_ends_office.md). Announcing at the founding would be wrong: a lone epoch may give way, and its announcement would then outrank every real switch of the old one.
