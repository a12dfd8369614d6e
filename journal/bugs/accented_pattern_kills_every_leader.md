# A name with an accent and a `?` stopped one leader after another

**Found by** a model, as tester of the store.

**How it showed.** A job's input was typed with its accents composed, and stored with them apart. `rm --purge` of such a name in brackets destroyed its neighbour.

**Cause.** The other spelling was tried only for names that were no patterns. So the name matched itself and its neighbours, and the input's version cut a shorter match at the first one's length.

**Fix.** `Spellings.Lookup` finds a name in a folder for every command, and comes before patterns.

**Test.** `SpellingsTest.aNameThatLooksLikeAPatternMeansItselfInEverySpelling`

**Cost.** A pattern with an accent goes through its folder's names twice.

**On the way.** Storing names composed would be simpler, but inputs' versions and tags hash the stored spelling.
