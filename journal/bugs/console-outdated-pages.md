# The console showed outdated or misleading pages

- **Found by** an independent test of the console.
- **Symptoms:** An erased record stayed, a list ignored the user's choice, Back lost the search, U+202E reordered a key, and a double click restarted
  a list.
- **Cause:** Only the list of conflicts was read again, a selection had no history entry, and a null cursor meant both start and end.
- **Fix:** The open record is polled, every list is read after a write, the first selection adds a history entry, and control characters are escaped.
- **Cost:** An open record is read, and audited, every 5 s.
- **Test:** `console.test.js`.
