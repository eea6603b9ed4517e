# An edited export lost its edits in a site that lacked the exported values

- **Found by** a second independent tester of the clients.
- **Symptoms:** It reported `unchanged`, and the heal brought the exported values.
- **Cause:** The merge saw only what the site held.
- **Fix:** The baseline has the read's version, for which the import waits. After a secret's rotation it cannot, and goes on without.
- **Cost:** `_base` grows by the version.
- **Test:** `ImportedRowTest.siteThatLacksTheExportedValuesRefusesTheFile`.
- **Since 0.3.0:** The [export's context](../reimporting-exports.md) gives `site_behind` by itself.
