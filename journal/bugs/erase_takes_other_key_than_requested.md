# A padded key erased another policy

**Found by** a model, as tester of declared tables.

**How it showed.** A request for the text key "  12" erased "12", and "(5)" erased "-5".

**Cause.** The put took the column for whole numbers, and those were trusted to have one spelling.

**Fix.** If the key is text, such a file is read as it is written. Refusing it would have refused every plain list of digits.

**Test.** `ErasureRequestsIT.aTextKeyIsErasedAsItIsWrittenEvenPastAQuota`

**Cost.** None.
