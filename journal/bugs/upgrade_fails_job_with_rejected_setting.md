# An upgrade failed a job whose setting had been admitted

**Found by** a model, as tester of upgrades.

**How it showed.** A Streaming job that an earlier release had admitted with a setting such as `mapred.my.own` failed in its next task after the upgrade.

**Cause.** Each task checked the settings' names and values again, by its own release's lists.

**Fix.** `HadoopSettings.checked` does that at submit only.

**Test.** `AdmittedSettingsTest.aTaskRunsWithASettingThatAnEarlierReleaseAdmitted`.

**Cost.** None. Settings that contradict each other, and would give a wrong answer, still fail a task.
