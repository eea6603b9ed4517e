# The large chunks of a restore had no bound in memory

- **Found by** a review of the code.
- **Symptom:** a shard assembled one chunk of up to 127 MiB for each partition that it led, and kept it for 60 s after its client had left. No exit of a real node was seen.
- **Cause:** `ChunkUploads` had no reservation.
- **Fix:** a chunk reserves its declared size with its first part. Beyond a 32nd of the shard's heap, further chunks get `overloaded`, for which the command waits up to 30 minutes. A chunk of over a quarter of the heap cannot be staged, and gets `too_large`.
- **Cost:** a shard with 256 MiB receives about two records of 4 MiB at a time.
- **Test:** `ChunkUploadsTest`.
