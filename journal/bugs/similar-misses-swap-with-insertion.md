# `similar` missed names within `max_edits`

- **Found by:** an independent tester of queries.
- **Symptom:** `Thosmon` with two edits did not find `Thompson`.
- **Cause:** The code and its test's model both computed the optimal string alignment distance, which edits no substring twice.
- **Fix:** A swap may span deleted or inserted characters, which gives the distance that the manual defines.
- **Test:** `EditDistanceTest`, whose model now follows Lowrance and Wagner.
