# A wildcard through the gateway left out a closed folder

**Found by** a model, as tester of rights. pandas gave a part's total for the whole.

**Cause.** s3fs takes any listing with a status of error for an empty folder. The answer that makes it raise was given only for 412 and 503.

**Fix.** It is given for a denied listing too.

**Test.** `GatewayWholenessIT.aWildcardDoesNotPassOverAClosedFolder`.

**Cost.** In s3fs a denied listing is a `ValueError` that quotes the refusal, and no longer a `PermissionError`.
