# A respelled number counted as an edit

- **Found by** an independent tester of the clients.
- **Symptoms:** A JSON library wrote 38.50 as 38.5. The import hid a newer value, and revived removed ones.
- **Cause:** The baseline had only digests of a number's text.
- **Fix:** It also has those of its value.
- **Cost:** An edit of only the spelling is ignored. Exports of earlier releases lack the digests, and have [a check of their own](legacy-export-revives-replaced-value.md). A rounded number is still an edit.
- **An independent check** agreed that one cell cannot tell a format's rounding from an edit. But a format rounds every cell of its column, so an import could reject a column in which several cells are rounded and none keeps more digits. That is left to try.
- **Test:** `UneditedValuesTest.respelledNumberIsNoEdit`.
