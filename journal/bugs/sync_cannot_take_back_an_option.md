# sync could not take back an option

**Found by** a model, as tester of clients and connectors.

**How it showed.** `--drop-options` left a mistaken prefix on every unchanged file.

**Cause.** A file was unchanged if it had at least the given options.

**Fix.** Under `--drop-options` it must have no others. `sync` names each file that loses one. The refusal for a new day no longer advises that option, which would now strip the earlier days too.

**Test.** `MergedOptionsIT.optionsAreDroppedFromUnchangedFilesToo`.

**Cost.** Those files are sent again.
