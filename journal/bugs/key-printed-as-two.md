# A key with a line break was listed as two

- **Found by** an independent tester of the clients, from the code.
- **Symptoms:** A script could take its parts for other records.
- **Cause:** Keys were printed verbatim.
- **Fix:** One with a control character is printed as a JSON string.
- **Cost:** None known.
- **Test:** `ImportedRowTest.listingPrintsKeyWithLineBreakInOneLine`.
