# Overlapping imports added up counters

- **Found by** an independent tester of the clients.
- **Symptoms:** Two files with 7 turned 5 into 9.
- **Cause:** Both added the difference from one read.
- **Fix:** A row that writes a counter requires an unchanged record, and is otherwise planned again.
- **Cost:** A row whose record changes during each of 20 attempts is rejected.
- **Test:** `ImportedRowTest.overlappingImportsSetCounters`.
