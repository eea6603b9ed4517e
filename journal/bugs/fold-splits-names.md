# Name search missed names with an acute accent or an invisible character

- **Found by:** two independent testers, of libraries and of reports.
- **Symptom:** `O´Brien` folded to `o brien`, and `Müller` with a soft hyphen to `mul ler`. `Əliyev` kept its first letter, and so got no phonetic code.
- **Cause:** NFKD turns a spacing accent into a space and a mark, and format characters counted as separators. The table of Latin letters without a decomposition had nine entries.
- **Fix:** Spacing accents are removed before the normalization. All blocks of general accents, more apostrophes and the invisible characters are ignored, and the table has the Latin letters of current alphabets.
  An unassigned code point stays, as a letter of a later Unicode version would. A digest of all code points fails if a JDK changes a result.
- **Cost:** The results of `$fold1` and `$phonetic1` have changed. `IndexStore.TERMS_VERSION` is 5, and the upgrade rebuilds the indexes that use them. A logged join plan with such an index is computed again.
- **Tests:** `TextFunctionsTest`, and `IndexMigrationTest.indexOfATextFunctionOfVersion3IsRebuiltOnce`.
