# A record with two words above codes is refused as a header

**Found by** a model, as tester. [Another fix](header_of_other_names_is_a_record.md) caused it.

**How it showed.** Under `--columns`, a day that began with `Rose Cottage,TBC` above addresses and postcodes stopped the risk job, though that row had ids and amounts. It was one of about 180 random days.

**Cause.** Words above codes counted as names whatever else the row had.

**Fix.** They don't count if the row has an amount with cents, or several figures that are no series, as years and ages are. Words above figures count as before.

**Test.** `HeadersTest.butNotBesideFiguresThatNameNoColumns`.

**Cost.** A header whose only words stand above codes, and whose figures are out of order, is read as a record, as in 0.4.0.

**Wrong turns.** Letting any figure clear the row was the tester's idea. It would have taken `House,Code,2023,2024` for a record. The first fix wanted two figures, and the next tester showed a record with one amount. A record whose figures are in order, such as `1200,2400`, still needs `--allow lookalikes`.
