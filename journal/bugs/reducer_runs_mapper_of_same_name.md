# The mapper's script ran as the reducer

**Found by** a model, as tester of scripts.

**How it showed.** `--mapper map/main.py --reducer ./main.py` committed the mapper's lines.

**Cause.** A word that matched a shipped name was left alone, though it named another local file.

**Fix.** Two words that are different files here, and would be one in the task's folder, are refused. That holds in either order, and for a misspelt folder.

**Test.** `ShippingTest.noCommandGetsAnotherCommandsScriptOfTheSameName`.

**Cost.** None.
