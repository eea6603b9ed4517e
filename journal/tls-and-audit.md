# TLS provider and audit log

## Problem

Both are on by default, and both touch every request. The audit log must name every key that a query returns, so a page of 100 keys
costs far more than a read. The budget for a whole operation is 50 µs of CPU.

## Measurement

Four clusters of 3 nodes ran at the same time, so that they shared the noise of a busy 32-core machine. Each had one Java client with
256 requests in flight: 70% reads of 1.8 KB records, 20% updates, 10% pages of 100 keys. Cells are server CPU in µs per operation.

| Configuration | First 25 s | Next 25 s | Three windows of 12 s |
| --- | --- | --- | --- |
| Plain text | 79.6 | 41.4 | 47.0, 46.4, 52.0 |
| Audit log | 87.0 | 44.2 | 49.1, 50.9, 55.9 |
| TLS, BoringSSL | 87.9 | 45.8 | 48.9, 52.7, 53.6 |
| TLS, JDK 25 | 98.3 | 44.0 | 51.4, 51.1, 53.9 |

## TLS

The guess was that BoringSSL would be clearly cheaper. That was wrong once the JIT compiler had run: both add 2 to 6 µs, and their order
changes from window to window. BoringSSL stays because it was 10 µs cheaper in the first window (a single run), and a restarted node
takes full load at once. Platforms without the native library use the JDK's provider and lose little.

## Audit log

| Option | Outcome |
| --- | --- |
| A logger call per request | Not built: it formats on the shard's thread and takes a lock per request. |
| Sync before the response | Not built: it would add an fsync to every read. |
| A binary format | Not built: it needs its own reader, while JSON Lines needs `zstdcat` and `grep`. |
| The shard collects small event objects; another thread formats and compresses them every 250 ms | Chosen |

It adds 2.1 to 4.5 µs per operation, of which the log's thread used 2.2, and writes 20 bytes per request. A page's event refers to the
response's key list, so the shard copies nothing.

That design lost events in a crash, while the log could not be written, and to the requests of other tokens. Since 0.3.1 [a response waits for its event](bugs/audit-log-loses-events.md), and since 0.4.0 [the shard writes that event itself](regression-of-0.3.1.md#the-audit-journal).
