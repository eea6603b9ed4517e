# Dashboard queries

## Problem

"Open cases of three diseases, per week" took one request per disease and a sum over every timestamp. An age outside the index meant
downloading the records. An index on a FHIR patient's `identifier.value` became ready and stayed empty. Worst, a case that one site closed
while another kept it open left the list of open cases without a hint.

Only the chosen options were built; the others were compared by reasoning.

## Conflicting values

| Option | Verdict |
| --- | --- |
| Flagged postings for the values that are not displayed | Fastest to query. But a leaf's summary would need a third kind of count, or plain counts would decode every leaf with a conflict. Every stored index would be rebuilt, and a heal would write more postings. |
| One marker posting per record with a conflict in an indexed field | Skips the conflicts of other fields, for the same rebuild |
| Test the table's conflict list on the query's snapshot | Built first. Writes and plain queries pay nothing, and the list already follows a heal's hidden versions. But each page paid about 4 µs for every unresolved conflict of the table. |
| Postings of all concurrent values, under a key prefix of their own | Chosen. Plain counts never reach those leaves, and a heal tags them like any others. Only a conflict in an indexed field has them. |

The ordinary postings supply the records that match as displayed, and the conflict postings add only what they lack: a key, or a further group. So nothing is
counted twice, and no set of keys is held. A page reads them from its cursor to its last hit, and the term directory now routes these queries too.
An upgrade adds them from the conflict list, so the rebuild that we had feared is not needed. With 10,000 matching conflicts that 0.1.0 had stored, one site of three nodes
answered a page of 100 in 6.5 ms, and the count in 29 ms (medians of 41 on a busy machine). The times below are from before that change, under another load.

The gauge of unresolved conflicts is a counter per partition, recounted from the list's keys at the start and reported by the leader.

**A wrong guess.** `QueryModelTest` first took "any value" from a get, and all six seeds failed with slightly higher counts. A get
omits a conflict nested in an object that is itself not displayed. That value is a surviving edit, so the server was right to match it,
and the model now tracks the writes.

## Lists and filters

Several `in` lists become one range per combination, created on access. Their product has the limit of one list, 10,000. A skip scan would
need no limit, and would allow a range in a leading field, but needs a second kind of cursor; `filter` covers that case.

`filter` is a member of its own, so that a misspelled field in `where` stays an error and does not become a scan. It reuses the check that a
page with records already made: a shard lists 256 candidates and tests them. The gateway ends the page after 16 such rounds. Such a page
can be short or empty, which exposed that the command line counted the requested items toward `--limit`, not the received ones.

A count with a filter is refused if its `where` matches over a million postings in one shard. The leaves' summaries tell that before any record is read.
A cursor would need no limit, but partial sums would defeat the minimum group size of count tokens. The limit is per shard, so it grows with the site.
Its test found that nothing caught a refusal in a count's first step: one record with over 100,000 pairs of groups threw on the shard's thread.

A count token could test any field of any record through a filter, so it needs `--field` for each. Buckets get no exemption from the
minimum group size: a grouping by day would list birth dates.

## Groups

Equal dates under one prefix are summed from the leaves' summaries; each distinct timestamp is [validated](bugs/date-bucket-free-text.md). The postings' flags
tell whether a record has an earlier value, but not whether that is in the same week. So a record with several dates is read once, and
adds its distinct groups. The pairs of one record are a new product of sizes, limited to 100,000 and 16 MiB.

## Arrays of objects

A syntax such as `identifier[].value` would have left nearly all stored terms valid, but the plain dotted name would still have built an
empty index silently. So a dotted name descends, and indexes of 0.1.0 that have one are rebuilt at the first start.

## Measurements

Two sites of three nodes on one machine of 32 cores with a load average of about 35, over HTTP; the median of nine requests. Release 0.1.0
wrote the 100,000 records, and its client still worked after the upgrade.

| Request | ms |
| --- | --- |
| Count, two equalities, 16,951 matches | 3.6 |
| Count, two lists and a range, 5,158 matches | 4.7 |
| Count, 10,000 combinations | 41 |
| All records by two fields, 60 groups | 4.1 |
| All records by week and disease, 1,080 groups | 77 |
| Lookup in an array of objects | 5.0 |
| Page of 100 with a filter that passes 10% | 12.5 |
| Empty page with a filter that passes nothing | 41 |
| Count with a filter on 33,000 records | 88 |
| Count; page of 100, with 10,000 conflicts included | 40; 44. With 160 writes/s beside them, 137 each |

While a heal turned 10,000 displayed values into hidden ones, all 28 counts that included conflicts were 10,000.

`StorageBenchmark registry` timed plain reads before and after, on 100,000 records without its write mix. Six alternating runs varied by up to
80%, and suggested that the last count was 20% slower. So three pairs ran side by side, each with 40 short rounds; the table has the best
round's median, in µs. A lookup pays about 0.2 µs. A shortcut around the product for one range showed no gain in the noisy runs, and was reverted.

| | Before | After |
| --- | --- | --- |
| Page by postcode | 4.7, 5.1, 4.9 | 5.0, 4.8, 6.8 |
| Patient lookup | 2.1, 2.0, 2.2 | 2.3, 2.3, 2.7 |
| Postcode's count by status | 4.5, 5.2, 5.3 | 4.9, 5.0, 6.1 |
| Disease's count by status | 11.7, 12.0, 11.7 | 12.0, 11.8, 13.6 |

## Listing a group

A count showed the groups `null` and `2026-03-31`, and queries for those values listed nothing: no condition matched an absent field, and a day is no timestamp. `exists: false` now matches
exactly the `null` group, so it includes explicit nulls. A period is no exact range, because `2026-03-31?` sorts inside it. It is a range and a test of each value, and so is `similar`.

`QueryModelTest` found one mistake: with `include_conflicts`, a page took the range from the concurrent values and the test from the displayed ones. The benchmark found another: the binary protocol
dropped the bounds of a single grouping.

## The cost of each form

[figures-before-0.3.0.md](figures-before-0.3.0.md#query-forms) has the set-up and the final figures.

Timestamps were one case of a wider kind: many distinct terms fall into few groups. Bands, and a grouping by a later field, are others.

| Option | Result |
| --- | --- |
| A posting flag for a valid timestamp | Not built. It needs a rebuild of all indexes, and helps only timestamps. |
| Labels from the first 11 characters | [Counts free text](bugs/date-bucket-free-text.md) |
| **Each leaf caches its counts by group** | Chosen. For 500,000 timestamps, the first count takes 985 ms and later ones 12; for dates, 109 and 19. |

A leaf keeps the summaries of two groupings. A third that alternates with them pays the first count's price each time.

**A wrong guess.** The first measurement still showed 700 ms, which was blamed on the leaves' unmerged changes, so those got a cached result too. That showed 802 ms. The benchmark ran each count four times on three nodes, so
most runs were a node's first. The gain of caching the changes was not measured by itself.

A page of an `in` opened a cursor for each value before its position, and visited each one after its end. It now bisects. Paging through 5,000 values fell from 16.3 to 2.4 s, and descending from 4.3 to 2.2 s.
The rest is probably for sending and sorting the list for each page.

A filter on indexed fields now tests the posting, and reads no record that fails: a count of 500,000 took 0.29 s, against 6.3 s for another field. Testing each term once, not each posting, then gave 0.04 s. Its pages at first still fetched 256 candidates for 100 keys.
Without that, a month's group fell from 1.65 to 0.70 s. These runs had different loads beside them.

## Sums of distinct numbers

A cell was a group and the aggregated value, so a leaf of distinct numbers had too many cells for a summary, and each sum decoded every posting. A leaf now keeps the count, sum and extremes of each group.
A minimum cannot be subtracted, so a changed leaf is decoded whole. For a million distinct numbers, a repeated sum fell from 467 to 12 ms, and the first stayed at about 530 ms (medians of 21, in separate runs on a busy machine).

## Listing the `null` group

Invalid timestamps sort among the valid ones, so each listing of that group tested every entry: 0.8 s for 500,000.

| Option | Result |
| --- | --- |
| A flag in each posting or leaf for valid dates | Not built. It also makes the first listing cheap, but every write would validate its dates, and the stored format would change. |
| **A leaf remembers the last conditions that none of its postings passed** | Chosen. It costs writes nothing, and serves every filter on indexed fields. A page tries it after 32 postings in a row have failed, and tests a changed leaf's changes again. |

With a million patients on one node, the first listing among 500,000 timestamps took 760 ms, and later ones 14 ms and then 2. Among dates it took 167 ms, and then 3.5. That is one run of `QueryFormsBenchmark` on three shared cores.
**The first listing on each replica still tests each distinct value,** as the first count does. A leaf keeps one set of conditions, so two filters that alternate on the same leaves both pay that price.
In the same run, all 30,000 name searches found their patient, with a p99 of 3.7 to 8.8 ms in its three rounds.
