# A stop that was called off under 0.4.0 strands the upgrade

**Open: there was no time.** Nothing is lost.

**Found by** a model, as tester of upgrades.

**How it showed.** Under 0.4.0, a mistyped `admin switch 5.0.0 --stop` was called off by a recovery. After the upgrade, 0.5.0 had no leader, and said that it lacked 5.0.0. From checkouts, `admin recover` cured it. With packages side by side the launcher kept starting 0.4.0, and no recovery was tried.

**Cause.** Release 0.4.0 saves the highest number that it has ever heard, also through a recovery. Release 0.5.0 believes that note until a leader of a later epoch announces another, and no seat will lead while it believes it.

**Not built.** A PC could ignore a switch from an epoch before its own. But a lone epoch may yet give way to one that has switched, and only a seat knows whether its epoch is established. A mistake there would let an old release write after a switch.

**Test.** `SwitchTest.soItIsIfThePcsStillRememberTheSwitch` plants the note that 0.4.0 leaves, and is expected to fail.
