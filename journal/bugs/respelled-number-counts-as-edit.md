# A respelled number counted as an edit

- **Found by** an independent tester of the clients.
- **Symptoms:** A JSON library wrote 38.50 as 38.5. The import hid a newer value, and revived removed ones.
- **Cause:** The baseline had only digests of a number's text.
- **Fix:** It also has those of its value.
- **Cost:** An edit of only the spelling is ignored. Exports of earlier releases lack the digests, and have [a check of their own](legacy-export-revives-replaced-value.md). A single rounded number is still an edit.
- **Later fix:** [A rounded column](rounded-column-imported-as-edits.md) is refused.
- **Test:** `UneditedValuesTest.respelledNumberIsNoEdit`.
