# Hot keys: gets at the followers, and one rendering for equal gets

## Problem

With a Zipf exponent of 0.99, the hottest key has about 6% of all accesses. In a site of 80 shards that is five times an average shard's gets, and they all went to the leader, which also has the key's writes.
On 40 machines with ebdf0299, removing the gets of the 256 hottest keys raised the highest rate held from 125% to 155% of the site's share. That is an upper bound, since three replicas can only divide those gets.

## Options

These are experiments on ebdf0299, in a queueing model of 100 nodes.

| Where a hot key's gets go | p99 of the site's writes, ms |
| --- | --- |
| The leader | 57 |
| The faster of two replicas | 48 |
| **The two followers** | **14** |

Moving the leader's other partitions away gained nothing more. A cache in the client or gateway would need a lease, and no clock may decide an answer. A follower's get passes a read barrier like any other, so it stays linearizable, and takes one more round trip.

## Design

- **Who decides.** Each client counts its own gets in 4,096 counters, which are halved every two seconds. The leader cannot decide, because it stops seeing the gets once they have moved.
- **The threshold follows the site.** A key is hot if it has 40% of an average shard's gets. That is 0.5% at 80 shards and 13% at 3, so the registry's traffic on a small site never pays the round trip. A key also needs about five gets a second from that client.
  Thousands of clients that each stay below that are not spread. Their gets share renderings at the leader instead.
- **Read nodes.** A released client rejects a longer topology, so a second tag asks for each partition's read nodes. Only a client with a hot key sends it. If a node refuses it, the client uses the old request for a minute.
  The node lists only replicas of full weight. With one follower down it adds the leader, since the other follower would otherwise take all the gets.
- **Gateways** use the same sketch for HTTP. Their row of the placement already divided the gets by three, so they only spare the leader its third. A gateway with a replica always reads it, which costs less than a call.
- **Equal gets** of one loop iteration wait until its end, and then start one read. The longer the iterations of a busy shard, the more they share. A table of 256 recent hashes keeps other keys out of the map.
  Joining a read that has started would share more, but its barrier may precede a write that was acknowledged before the later get arrived. A restricted token's get is never shared.

## Measured

One site of five nodes with one shard each and TLS served 95% gets and 5% edits of ten records, with 1,000 requests in flight. Each part was switched off by a temporary property, in three alternating runs of 6 s on an idle machine. No request failed.

| Parts | Operations/s, thousands | Server CPU per operation, µs |
| --- | --- | --- |
| Neither | 68; 71; 66 | 51; 44; 48 |
| Gets at followers | 61; 67; 69 | 53; 48; 44 |
| Shared gets | 67; 72; 74 | 47; 41; 43 |
| **Both** | 72; 76; 76 | 43; 39; 38 |

Together they saved about 20% of the CPU time; each alone is within the noise. The ten keys were about equally hot, and so already spread over the five leaders.
The case for which followers were built, one leader among 80 shards, needs a [site run](site-run.md) on separate machines, and is not measured.

`HotKeyTest` in `curie-shard` shows that 50 equal gets cost one rendering. The new client ran gets and edits of a few hot keys against nodes of 0.3.1, and the client of 0.3.1 against the new nodes, with no failure.
