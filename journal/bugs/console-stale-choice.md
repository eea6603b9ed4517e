# The console's Keep left a value that the user had not chosen

- **Found by** an independent test of the console.
- **Symptoms:** It said "changed meanwhile" after discarding the other values. A pasted key with a line break also opened another record.
- **Cause:** The values were compared only after the write. A text input replaces line breaks.
- **Fix:** Keep reads the record again, compares the values, and requires it unchanged. Such keys are entered as JSON strings.
- **Cost:** One more read for each choice.
- **Test:** `console.test.js: a choice on an outdated page discards nothing`.
