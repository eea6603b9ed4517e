# Counts beside writes overflowed the stack

- **Found by** an independent tester of resource limits.
- **Symptom:** After 25 s of counts and writes, one scan halted the node with `StackOverflowError`.
- **Cause:** Each long count froze the write buffer, only a checkpoint removed frozen buffers, and a cursor nests one level per buffer.
- **Fix:** Frozen buffers of similar size are merged, up to 1 MiB. 64 buffers start a checkpoint, and 192 stop applying.
- **Cost:** Beside frequent snapshots, a write is copied a logarithmic number of times. Not measured.
- **Test:** `FrozenBuffersTest`.
