# A count token could find guessable values

- **Found by** reading the code.
- **Symptom.** Counts of `in` lists or of date ranges, halved again and again, found serial ids and birth dates. So did one count per guess.
- **Cause.** A count token could count any value that it named.
- **Fix.** Lists and ranges need a field that the token was given. An equality on another field is refused if the count is below 5, with the same answer for 0.
  In the first fix, a tester still told both cases apart by the refusal of a grouping, so that is now checked last.
- **Rejected.** Refusing only small counts of lists and ranges: two large counts can differ by one person. Exempting dates: nothing tells a birth date from an onset date. An independent check agreed that exact counts of two allowed filters always give their difference. Only noise would hide it, and counts are promised to be exact.
- **Cost.** Dashboards whose tokens lack `--field` get 403 for these counts until the token is rotated. The check reads no data; it was not timed.
- **Tests.** `GatewayTest.countTokenCannotBisectOtherFields`, `countTokenCannotTellRareValueFromAbsentOne`, and `ServerTest.countTokenListsOnlyCommonValuesAndItsOwnFields`.
