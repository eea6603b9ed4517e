# A locale that was not installed made different keys equal

- **Found by** an independent tester of the clients.
- **Symptoms:** `Möller` and `Müller` named one record.
- **Cause:** The JVM then decodes arguments as ASCII, and replaces the other bytes by U+FFFD.
- **Fix:** `bin/curie` asks `locale charmap`, and falls back to C.UTF-8. An argument with U+FFFD is refused.
- **Cost:** A key that really contains U+FFFD needs the HTTP API or the Java client.
- **Test:** `ArgumentEncodingTest`.
