# The tail of the write-ahead log

## Problem

Frames started at multiples of 512 bytes, but a direct write covers 4 KiB, so each write repeated the synced frames of its first
block. With one node down, garbling that block on a second node lost an acknowledged write for good: the log opened as intact, and
the node helped the stale one to lead. Recovery took any missing tail for a torn write, even a deleted segment. Peers remember log
positions, but the only peer that had seen this one was down.

The simulator missed both faults. Its crash tore only the new frame's bytes, and its corruption skipped the last frame on purpose.

## Options

A block for each frame stops a crash from damaging synced data. It remains to tell a torn write from a damaged one. Calling every
bad tail damage is not possible: after a power loss all three replicas would recover, and none could vote.

| Option | Verdict |
| --- | --- |
| Write each frame twice in one sync | Not built. It doubles the bytes, and a truncation or deletion takes both copies. |
| Record the intent beside the frame, and let peers resolve a bad tail | Not built. After a power loss, a restart would need all three replicas. |
| Sync an end mark after the frame, then acknowledge | Exact, but it nearly doubles the time of a commit. [Adopted later](bugs/garbled-tail-needs-third-replica.md). |
| Write the end mark to the page cache, acknowledge, and sync it every 200 ms | Chosen at first. Exact after a process crash, and at most 200 ms behind after a power loss. |

Three alternating runs of 3,000 commits of one record, on ext4 in a virtual machine with a load average of 11 to 14 on 32 cores:

| Record | Version | Median µs | Writer CPU µs | Bytes written |
| --- | --- | --- | --- | --- |
| 400 B | 0.1.0 | 269, 346, 274 | 102, 135, 105 | 4,608 |
| | Chosen | 252, 275, 275 | 99, 109, 111 | 4,102 |
| | Two syncs | 417, 527, 575 | 157, 192, 211 | 8,192 |
| 3,000 B | 0.1.0 | 267, 317, 259 | 93, 123, 98 | 7,167 |
| | Chosen | 214, 291, 248 | 72, 120, 97 | 4,101 |
| | Two syncs | 416, 484, 536 | 161, 184, 191 | 8,192 |
| 30,000 B | 0.1.0 | 261, 276, 256 | 100, 108, 98 | 34,292 |
| | Chosen | 252, 315, 318 | 92, 112, 125 | 32,775 |
| | Two syncs | 474, 547, 589 | 189, 229, 229 | 36,864 |

The difference in time between 0.1.0 and the chosen design is within the noise. The device gets fewer bytes, because a frame no longer
straddles a block that was already written. The price is space: a commit of 400 bytes takes 4 KiB of a segment instead of 512 bytes,
so 2,000 commits a second hold 250 MB until the next checkpoint. Alignment and mark were measured only together.

## Details

- The mark alternates between two files at each sync. Two blocks of one file would not do, since a sync writes both.
- The mark also holds the last durable checkpoint. A store that was emptied after a snapshot used to fail every start, because the
  log's later entries did not fit it. RocksDB also accepts a shortened manifest, and then opens an older state.
- A lost mark must stay detectable after another crash, so recovery skips one position. That gap lasts until a checkpoint passes it.
- The first commit lacked the upgrade that gives a 0.1.0 log its mark, so every old log counted as damaged. `CompatibilityTest`
  covers that, but had not been run.
- The simulator's segments of 32 KiB held only 8 frames afterward, so a full node could not store its votes. They hold 64 again.

## Frames beyond the mark

After a power loss the mark is up to 200 ms behind. Damage to those frames looked like a torn write, and lost committed entries in 2 of
about 23,000 seeds. The simulator was then made to sync the mark before any damage, which only hid the case. Peers' marks do not help:
the same power loss erases their last second.

| Option | Verdict |
| --- | --- |
| Commit on three disks, or on two with synced marks | Not built. Exact, but each commit waits for the slowest replica or a second sync. |
| Distrust every tail after a power loss | Not built. One machine that does not return would stop its partitions for good. |
| Distrust a tail for some minutes | Not built. A timeout would decide safety. |
| Trust the mark if the boot id is unchanged | Not built. A detached volume loses its page cache without a reboot. |
| Give each sector a checksum, and distrust only a tail with an invalid sector | Chosen |

An ordinary torn write leaves each sector old or new. If all sectors are valid and a frame is incomplete, one of its sectors is old, so its
sync never returned. Blank sectors have a checksum too, so zeros are invalid. The mark names its segment, and is synced with that segment's
first frame, which is one more sync per 8 MiB. So only one segment needs this check, and its deletion or truncation shows. A segment gets
its name only when it is complete, and one with an invalid sector is never recycled. Copying and checksumming a frame takes 0.5 µs
for one block and 4 µs for 30 KB in a warm loop, against about 270 µs for its commit.

A garbled write and a damaged frame can leave the same bytes, so peers decide. The shard's replicas become **unconfirmed**. They recover as
after a loss, but their votes count if one more voter than a majority answers. Whichever one replica is damaged, the others are then a
majority. So three unconfirmed replicas restart, where three recovering ones could not. Three details came from counterexamples:

- The lost frame may have held a vote. An unconfirmed replica therefore counts toward commits only for a leader that it has elected since.
- With one replica unconfirmed and one wiped, nobody could ever win. A recovering or missing replica now answers with an abstention.
  At first an empty replica still dropped the request, since it knows no voters to check marks with. That stalled 24 of 800 group seeds and 8 of 200 simulator seeds.
- An unconfirmed replica keeps its last vote. Beside an abstention it counts fully, and must not vote twice.

## Why one sync was not enough

If a disk returns a valid earlier content for a sector that it synced in the last 200 ms before a power loss, the bytes equal those of
a write that never finished. That is a rollback, which only peers can notice. Every other kind of damage is simulated without a synced mark:
650 simulator seeds and 3,000 group seeds passed, which is too few to meet the original failure by chance. Without the fix,
`damageBeyondALostEndMarkLosesNoWrite` fails.

A sector that a power loss garbles costs availability: its partitions wait while a second replica is down.
`restartsWithIntactDisksNeedOnlyMajority` demanded the opposite, since its crash could garble a block. No system can pass both that and
`damageBeyondALostEndMarkLosesNoWrite` with one sync per commit. The mark is therefore synced with every frame now, which also closes the first gap.
The check of sectors remains for logs of earlier releases.
