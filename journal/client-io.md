# Client I/O and retries

## Problem

The Java client generates the benchmark's load, so it must sustain hundreds of thousands of operations a second with only the
JDK. It must also hide a killed or paused node without applying a write twice or reporting an applied write as refused.

## Threads

- **Blocking sockets, a reader and a writer thread each.** The least code, and `SSLSocket` handles TLS. Rejected without building
  it: with a connection per shard, 40 nodes of 8 shards need 640 threads, and Java 17 has no virtual threads.
- **One selector thread (chosen).** Callers encode on their own thread and hand over once, through a queue; the selector is woken
  only if it sleeps. Routing, retries and timeouts need no locks. The price is a 100-line `SSLEngine` driver.

The loop flushes each connection once per iteration, so batches grow with load and an idle client adds no delay.

Measured against an in-process mock of 3 nodes with 2 shards on loopback: 75% reads of 2 KB, 25% small updates, one calling
thread, 1,024 requests in flight, 3 s after 3 s of warm-up, three alternating runs, JDK 25 on a shared 32-core AMD EPYC VM. These
numbers describe the client alone, and records were not decoded.

| Variant | Operations/s | I/O thread µs per operation | Caller µs per operation |
| --- | --- | --- | --- |
| One socket write per request | 111,000, 119,000, 128,000 | 7.7 to 9.0 | 0.7 |
| Coalesced writes | 530,000, 466,000, 490,000 | 1.9 to 2.1 | 0.7 |
| Coalesced writes, TLS | 356,000, 304,000, 292,000 | 2.8 to 3.3 | 0.8 to 0.9 |

Coalescing alone gains a factor of 4. The I/O thread is saturated in every row, so more throughput needs more clients.

## Detecting a paused node

A short timeout per attempt cannot tell a paused node from a slow count or a long poll, and would resend work to a busy site. The
client times the connection instead: after 250 ms of silence with requests outstanding it sends `GetTopology`, and gives up if
nothing at all arrives within another 750 ms. With one mock node paused, the slowest of 100 writes took 1,040 to 1,056 ms over
nine runs, and none failed.

For failover within a second the timeout became 500 ms, and bulk loads on starved machines collapsed: a node with many bulks missed a
probe, the client closed the connection and resent them all, and the next node did the same. With 96 bulks in flight against six cold
nodes on four shared cores, 55,753 and 37,440 of 60,000 writes failed. A connection that waits for a bulk now gets eight times the
timeout, and 548 and 0 failed. Its other requests fail over that much later.

## What a failure proves

- `no_quorum` and `disk_full` mean "not applied" for one attempt only. After an attempt of unknown outcome they must not become
  the result. Only a rejection that went through the partition's log can replace it.
- A paused node's kernel still accepts connections and data, which the node processes when it resumes. Pipelining requests behind
  the hello would save a round trip, but would make each write on a failed connection attempt unknown, and so bar it from
  failover. The client waits for the hello's reply.
- The last version received is not the newest, since responses arrive in any order from different partitions. Merging versions
  would expose their format. Instead versions of one site sort bytewise, and the client keeps the greatest per site.

## Wrong guesses

- Making `null` and booleans records, with constants in the sealed `Value` interface, can deadlock class initialization, because
  the interface has default methods. Error Prone reported it. They are classes with private constructors.
- Callers in other modules did not see `@Nullable` on array components of records with compact constructors. Those constructors
  are written out.

## Retry rules

The client sends each keyed request to its partition's leader, and spreads the rest over all nodes.

| Event | Reaction until the request timeout |
| --- | --- |
| Connection closed or refused, or node silent for `nodeTimeout` | Retry on another node, and avoid this one until it accepts a new connection |
| `no_quorum`, `site_behind`, `outcome_unknown` | Refresh the topology and retry on another node |
| `overloaded` | Retry a get on another node and a write on the leader, within a budget per client: 20,000 retries, refilled by 100 a second and one per ten successes |
| One of those codes for part of a bulk | Resend the bulk and merge the results. Operations on one key stay in order, because the server attempts none after one that a retry could still apply. |
| Unknown outcome of an administrative change | No retry |
