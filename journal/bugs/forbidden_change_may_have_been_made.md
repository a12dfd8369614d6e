# A forbidden change "may have been made"

**Found by** `SecurityIT`, on a busy machine.

**How it showed.** "only an administrator may do that. The change had been sent, and may have been made".

**Cause.** A slow answer made the client send its request twice. A refusal for a role was marked as one for revoked credentials is, which says nothing of an earlier copy.

**Fix.** A role never changes, so that refusal is final. It is still not logged.

**Test.** `RevocationsTest.onlyARequestThatIsTurnedAwayUnreadIsMarkedSo`
