# The console's Delete stripped a record that another user had kept

- **Found by** an independent test of the console.
- **Symptoms:** The older fields vanished without a message.
- **Cause:** The delete had only the old page's context.
- **Fix:** It requires an unchanged record.
- **Cost:** None known.
- **Test:** `console.test.js: a delete on an outdated page removes nothing`.
