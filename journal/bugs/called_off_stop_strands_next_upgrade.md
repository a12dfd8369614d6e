# A stop that was called off under 0.4.0 stranded the upgrade

**Found by** a model, as tester of upgrades.

**How it showed.** Under 0.4.0, a mistyped `admin switch 5.0.0 --stop` was called off by a recovery. After the upgrade, 0.5.0 had no leader, and said that it lacked 5.0.0. From checkouts, `admin recover` cured it. With packages side by side the launcher kept starting 0.4.0, and no recovery was tried.

**Cause.** Release 0.4.0 saves the highest number that it has ever heard, also through a recovery. Later releases believed that note until a leader of a later epoch announced another, and no seat would lead while it believed it.

**Fix.** A seat doesn't stop for a switch from an epoch before that of its log, if its charter shows the epoch to be established and this release can replay the log. That epoch's leader would overrule the note anyway. Any other PC stops until it hears from that leader. A lone epoch may yet give way to one that has switched, so its seat stops as before.

**Test.** `SwitchTest.soItIsIfThePcsStillRememberTheSwitch`, which was expected to fail before. It plants the note that 0.4.0 leaves; no real 0.4.0 was run.

**Cost.** None. The launcher of 0.4.0's package still goes by its note.
