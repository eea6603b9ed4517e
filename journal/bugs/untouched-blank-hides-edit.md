# A form's untouched blank input hid another user's value

- **Found by:** an independent tester of queries.
- **Symptom:** A record had `""` in a field that later got the type `date`. A form that changed only another field wrote `null` there, and hid a concurrently entered date. Without types, `""` for a stored `null` did the same.
  An empty input inside an array of objects got `type_mismatch`.
- **Cause:** The gateway turns `""` into `null`, and the comparison with the read told the two apart. That conversion skipped arrays.
- **Fix:** For a form, all blank values are equal. A context has one more fingerprint for an array with an empty string, in which those strings are `null`. The conversion descends into arrays of objects.
  An array inside a typed array, which no index finds, is now refused.
- **Cost:** A form cannot change one blank value into another; `set` can.
- **Tests:** `FormBlankTest` and `TypeCheckerTest`.
