# An office of the first release dropped a newer command's options

**Found by** a model, as tester of upgrades.

**How it showed.** `cat /a /b` printed only `/a`, and `--after` and `--columns` were ignored, with exit status 0.

**Cause.** The client never learned the leader's release, and protobuf drops fields that it doesn't know.

**Fix.** See [two releases in one office](../two-releases.md). A connection's first request is a greeting, which earlier leaders take for `status`. The first release's status has no feature level, and the client then refuses everything.

**Test.** `CallerTest.nothingIsAskedOfTheFirstRelease` and `theReleaseBeforeThisOneIsServed`.

**Cost.** One round trip for each connection.

**On the way.** Raising the TLS protocol name would have cured this and its twin at once, and also ended rollouts from the second release.

**From 0.4.0** an office runs [one release at a time](../one-release.md), so the tests named here have gone.
