# Unfinished copies were read as input

**Found by** a model, as tester.

**How it showed.** What a killed `rclone` or `aws s3 cp` left beside a file counted too.

**Cause.** `.partial` after a number was spared, and the AWS CLI's ending was unknown.

**Fix.** Every `.partial` is hidden, and so are eight hex digits after another ending, if one is a letter.

**Test.** `StrayFilesIT.anUnfinishedCopyIsLeftOut`, `InputNamesTest`.

**Cost.** An ending of the AWS CLI that happens to have no letter is still read, since `claims.csv.20240501` must be.
