# A count token can find guessable values (open)

- **Found by** reading the code.
- **Symptom.** Counts of `in` lists or of date ranges, halved again and again, find serial ids and birth dates.
- **Cause.** A count token may count any value that it names.
- **Fix.** None. Refusing small counts fails, because the refusal tells as much, and two large counts can differ by one. Refusing lists and date ranges breaks
  dashboards, and only slows the search: 36,500 counts of single days list all birth dates. A real fix must allow conditions only on fields that the token was
  given, which breaks every count token without `--field`. These options were argued, not built.
- **Cost.** None.
- **Test.** `GatewayTest.countTokenCannotSingleOutBirthDate`, expected to fail.
