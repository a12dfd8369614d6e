# A reader of one file held the key of its whole put

**Found by** a model, reading the code.

**How it showed.** In a test in one process, the key that came with one file opened a closed file of the same put. Any member can fetch any sealed object, so only the stock client's manners kept it closed.

**Cause.** A put has one key, and an output has its job's, which also seals the job's runs. Readers and map tasks were given that key.

**Fix.** Each object was already sealed under a key derived from that one. The leader now hands out those, so stored files are covered without being rewritten. New puts pack small files only within a folder.

**Test.** `HandedOutKeysTest`, `RightsIT.smallFilesOfDifferentFoldersShareNoObjectAndSoNoKey`

**Cost.** One HMAC in the leader for each chunk that is opened or mapped, and 34 bytes for each in a listing. A tree with few small files in each folder takes more objects: 3,000 folders of one file took 3,000 and 7.5 s, against 24 and 6.9 s. That is one run each, on three peers and a loaded machine. The HMACs were not timed.

**On the way.** Small files in one object were [parted later](small_files_share_a_key.md). Checking rights in `locate` would not help, since peers serve any member.
