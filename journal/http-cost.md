# The cost of HTTP

## Problem

The registry mix over HTTP should reach half of the Java client's throughput.

## Measurements

One site of three nodes, 100,000 records, a closed loop, 22 s. Both interfaces ran at the same time on separate clusters,
on an overloaded machine; one run per row, so only the ratios within a row mean anything.

| Responses | Requests in flight | Java client | HTTP | Ratio |
| --- | --- | --- | --- | --- |
| Decoded, then written as JSON | 128 | 11,376/s, 118 µs each | 6,340/s, 207 µs | 0.56 |
| Written from the encoded fields | 384 | 15,558/s, 95 µs each | 8,256/s, 196 µs | 0.53 |

Writing a record's JSON straight from its encoding cut that step from 5.1% to 1.9% of the shard thread, too little to show
in the totals. That version wrote members in stored order, which is by the length of the name first. It reads badly, so
the members are now located and sorted first; the cost of that was not measured.

I expected JSON to dominate, and it does not. Parsing requests and encoding responses, with their headers, are about 16% of
the shard thread. Socket writes and reads are 22%, including those to peers: a connection has one request in flight, so
no two responses share a system call. Nothing else that is specific to HTTP exceeds 3%.
