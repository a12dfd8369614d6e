# A large old file lost its first record

**Found by** a model, as tester of outside formats. A file from 0.3.0 with no header counted one row too few, where a fresh put was refused.

**Cause.** Any one split could prove the header, though another refuted it.

**Fix.** One task [surveys the whole file](../judgement-versions.md). Past 4 GB, any split that doubts the header decides.

**Test.** `SurveyedFilesIT`.

**Cost.** A survey fetches most chunks from other PCs.
