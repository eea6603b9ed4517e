# PostgreSQL as the peer for one site

A ratio against Cassandra flatters reads: a point read costs it about 350 µs, and PostgreSQL under 30. PostgreSQL has one writer, so it cannot stand for five sites,
but a primary with two standbys and `synchronous_standby_names = 'ANY 1 (*)'` has the durability of one Curie site. The target is half of its server CPU for the registry mix.
[docs/comparison.md](../docs/comparison.md) has the method.

## The set-up, and why

- **The client pipelines reads.** Curie's client has hundreds of requests in flight on a connection, so a JDBC client with one request per connection would charge
  PostgreSQL a wake-up for every read. The Vert.x client pipelines them. Writes use a pool, because a commit blocks its backend until a standby has answered.
- **All reads go to the primary,** because a standby may not have replayed an acknowledged write, and Curie's reads are linearizable. The three nodes share the three cores, so the primary is not confined to one.
- **Each request is one prepared statement** with a generic plan. The edits of two or three texts share a statement, or else each backend would plan 816 of them.
- **The indexes include the key,** so pages are index-only scans. A vacuum precedes each phase and is not charged, and no checkpoint falls into a run. Both favor PostgreSQL.
- The locale is C, and data checksums, JIT compilation, parallel workers and activity tracking are off. Full-page writes stay on, as crash safety requires.

## What was tried

PostgreSQL 18.6 with 50,000 records. The client and the servers shared three cores of a machine with a load average of about 100, so differences under 20% mean little.
Cells are server CPU µs per operation in single phases of 3 or 4 s, none of which had an error.

| Variant | Mix | Write | Other classes |
| --- | --- | --- | --- |
| `scans`, 24 write connections | 198 | 527 | Count 324 |
| `triggers`, 24 write connections, two runs | 179; 192 | 763; 656 | Count 15, read 24, postcode page 45, patient page 23 |
| 6 write connections | 215 | 646 | |
| 96 write connections | 169 | 941 | |
| **24 connections and `commit_delay = 1000`,** two runs | 157; 163 | 598; 496 | Postcode page 39 |
| The same with 48 connections, and one read connection | 147 | 827 | |
| `commit_delay = 4000` | 165 | 664 | |
| `commit_delay = 1000`, a fill factor of 50 instead of 70, and a page as one array | 163 | 571 | Postcode page 43 |

- **Triggers** make a count twenty times cheaper and a write dearer. The scans grow with the table, so `triggers` is the layout to compare at 200,000 records.
- **A commit delay of 1 ms** lets more commits share a sync and a message to the standbys. It is on.
- **Wrong guess: more connections give cheaper writes.** Writes alone cost more with 48 or 96. They probably queue for the locks of the busiest rows, which are held through the commit.
- **Wrong guess: the 100 rows of a page cost much to send.** One array was no cheaper.

## Variables

| Variable | Default | Meaning |
| --- | --- | --- |
| `POSTGRESQL_HOME` | The programs on `PATH` | The directory that has `bin/initdb` of version 18 |
| `POSTGRESQL_BENCH_OPTIONS` | `--warmup 10` | Also `--layouts` (default `triggers,scans`), `--phases`, `--rounds`, `--clients` (2) and `--write-connections` (12 for each client) |
| `POSTGRESQL_SETTINGS` | None | Lines that follow `peers/postgresql/postgresql.conf` |
| `POSTGRESQL_BASE_PORT` | 17432 | The primary's port. The standbys have the next two. |

## Against 0.3.0

PostgreSQL 18.6 and commit 8c93a953 each had three cores of an otherwise idle virtual machine with 32 AMD EPYC cores, and 200,000 records. PostgreSQL ran three rounds in one cluster.
Curie ran in two new clusters, the second with the profiler on. No phase had an error or a wrong answer.

```sh
SYSTEMS="postgresql curie" SITE_COUNT=1 POSTGRESQL_BENCH_OPTIONS="--warmup 2 --rounds 3 --layouts triggers" peers/compare /tmp/compare --duration 5
```

| Class | PostgreSQL, µs | Curie, µs | Curie's worse run over PostgreSQL's median |
| --- | --- | --- | --- |
| Mix | 110; 113; 116 | 51; 52 | **0.46** |
| Read | 28; 28; 28 | 19; 20 | 0.70 |
| Postcode page | 43; 50; 54 | 56; 59 | 1.17 |
| Patient page | 20; 21; 21 | 14; 15 | 0.69 |
| Count | 19; 20; 21 | 18; 20 | 0.98 |
| Write | 304; 333; 362 | 142; 103 | 0.43 |
| Operations/s of the mix | 23,650; 22,821; 21,539 | 41,254; 41,712 | 1.8 |

The target of 0.5 is met, narrowly and mostly through the writes. A page of 100 keys is cheaper in PostgreSQL. Neither system used all three cores in the mix: PostgreSQL used 2.6, and Curie 2.1 to 2.2.
PostgreSQL's two read connections limit its reads to two cores, so compare the CPU and not the throughput. The largest stages of Curie's mix were the JIT compilers (8.9 µs), queries (5.1), the log's thread (4.0) and evaluating writes (3.8).

A third run of Curie and the `scans` layout at this size were planned, but not run.
