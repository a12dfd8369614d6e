# Copied rows had their mixed line breaks made LF

**How it showed.** One file's notes had CRLF and LF. After `--mapper cat` and `get --table`, all had LF, and nothing said so.

**Cause.** A script gets one sign, `␊`, for every kind.

**Fix.** With `-D stream.csv.returns=true` a CR has a sign of its own, and the copy is exact. Without it, a reader that would have to guess refuses the field, and names
that setting and `--allow breaks`. A later script is not refused: it gets the same sign, and its output inherits the doubt.

**Test.** `TablesIT.mixedLineBreaksAreKeptOrRefused`

**On the way.** The second sign can't be the default: a script that splits at `␊`, as the manual allows, would silently find `␍` in its words. Nor can a map choose it only for mixed input,
since the other kind may be in another map's file.
