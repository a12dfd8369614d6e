# s3fs 0.4 took a replaced folder for an empty one

**Found by** a model, as tester.

**How it showed.** A wildcard over two folders gave one file, with no error. conda had chosen s3fs 0.4.2, to go with a recent boto3.

**Cause.** The gateway knew s3fs by aiobotocore, which that version does not use.

**Fix.** It answers bare botocore's listings by folder in the same way.

**Test.** `GatewayReadersIT.aWildcardOverFoldersIsWholeOrRefusedAfterOneIsReplaced`

**Cost.** Other programs that list so get a `ValueError` with the message, not a 412.
