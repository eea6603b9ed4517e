# A recreated table vanished after a concurrent drop

- **Found by** the developers, and reproduced by an independent tester of the known problems.
- **Symptom:** in a split, one site dropped and created a table while another dropped it. After the heal, writes got `unknown_table`.
- **Cause:** the creation deleted only the drop's marker that it had seen.
- **Fix:** it writes a value to the marker instead, which defeats concurrent drops and is replaced by a later one.
- **Cost:** one small system record per recreated table.
- **Test:** `DefinitionOrderTest.recreatedTableSurvivesOnlyConcurrentDrop`.
