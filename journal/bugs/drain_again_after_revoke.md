# A second drain left the name draining

**Found by** a model, as tester of the operator's tools. The next PC of that name was given nothing.

**Cause.** The drain marked a revoked peer, and the revocation that would have cleared the mark was refused.

**Fix.** From feature level 2, a drain of a revoked name is refused. It doesn't say "safe to wipe", since the PC may
have been revoked by force.

**Test.** `RevocationsTest.aRevokedNameIsNotLeftDrainingForItsNextHolder`, which fails with the fix taken out, and
`ReplacedPcIT`.

**Cost.** None known.
