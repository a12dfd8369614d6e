# Numbers after 33 words were text

**Found by** a model, as reviewer.

**How it showed.** With 33 remarks above 2,000 amounts, the greatest amount was 999.

**Cause.** The survey stopped once the rows so far were free text, so the order of the rows chose the doubt.

**Fix.** Every value is counted, and the column is judged at its end. Past 32 kinds, a text that can be neither number nor date is counted without the parsers. Stored tables now count their filled cells, where they counted blanks too, and ids once.

**Test.** `TableEdgesIT.numbersAfterManyWordsAreNotComparedAsText`.

**Cost.** A put reads its columns of names and notes to their ends. For a million rows with a name, an address and a UUID, its processor time was 6.3 s, against 4.5 s with those declared as text. A first, weaker filter let addresses reach the parsers, and took 17 s.

**What failed, or was passed over.** A sample of the later rows would be cheaper, but could miss the one spelling that forbids a cast.
