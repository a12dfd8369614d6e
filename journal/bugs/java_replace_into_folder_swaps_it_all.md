# A Java `replace` into a folder swapped out all of it

**Found by** a model, as tester of the clients.

**How it showed.** `replace(june, "/claims/")` sent all of /claims to the trash, and `put(file, "/new/")` made a file called /new.

**Cause.** The rule for a trailing slash was in the command, not in the client.

**Fix.** Both use `Source.nameAt`. A name with half a Unicode character, which would reach the leader as `?`, is refused too.

**Test.** `EmbeddedClientIT.aTrailingSlashMeansIntoTheFolder`, `SourceTest.aSlashMeansAFolder`.

**Cost.** A program that meant the whole folder must leave off the slash.
