# `admin uninvite` revoked a person

**Found by** a model, as tester of the operator's tools.

**How it showed.** Given a user's name, it exited 0 and shut her out.

**Cause.** It sent the same request as `user revoke`.

**Fix.** It refuses a name that is not an invitation's.

**Test.** `CommandEdgesIT.uninviteRevokesNobody`.

**Cost.** One more request.
