# The copy by `restore-table` lost the table's options

- **Found by** a review of the code.
- **Symptom.** The new table had no `field_types` and the default `require_context`, so it accepted writes that its source refuses.
- **Cause.** The command created the table with default options, and never read the backup's definitions.
- **Fix.** It declares the options that the backup holds. The field types come last, and a repetition removes them meanwhile, because a table may hold values from before their declaration.
- **Test.** `TableCopyOptionsTest`.
