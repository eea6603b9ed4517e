# Generated codecs

## Problem

Each message listed its fields three times: in the record, the encoder and the decoder. Tags were bare numbers written twice, `TAG` constants, or
entries of a hash map. Most errors for an unknown tag omitted the tag, and a decoder was fuzzed only if a test happened to produce its message.

## Options

| Option | Verdict |
| --- | --- |
| Protocol Buffers, SBE | Not built. They change the bytes of logs and of the client protocol, and add a second set of types beside the records. |
| Combinators, such as `record(Pin::new, LONG, Pin::id, ...)` | Not built. Fields are still listed twice, and each is a boxed, megamorphic call. |
| Reflection or method handles | Not built. A mistake would show at run time instead of in the build. |
| An annotation processor | Chosen. The declaration is the schema, and the output is the plain code that was written by hand. |

A record is `@Encoded`, and `curie-codegen` (about 440 lines) writes its codec. The change removed about 1,900 lines of other main code.
Layouts that are not a list of components keep their own methods, which the generated code calls: flag bytes (`Update`, `SiteLayout`), old
versions (`ReadContext`; stored state has [converters](versioned-state.md) instead), and records, deltas and postings, which are read in place.

The cost: reordering a record's components now changes a format silently. For stored bytes, only the fixtures of `CompatibilityTest` notice.

## The bytes are the same

`RandomRecords` built 200 instances of each of 184 types, once with the old classes and once with the new. For the 182 types that had an encoder of
their own, all 36,400 encodings and the digests of writes were equal. The first runs found two mistakes of the conversion: a delete lost its
idempotency key, and an increment lost its zigzag coding. The second passed every round-trip and fuzz test. A later step converted Raft's
types and three small records; the comparison, now of 202 types, found a missing `@Fixed` in each of the three.
`GeneratedCodecTest` keeps the generator,
and fuzzes each record of each generated codec.

## Speed

Nanoseconds to encode and decode. Each of four alternating JVMs reports the fastest of 400 batches; the host had other load.

| Message | By hand | Generated, lists through `readList` | Generated, a loop per list type |
| --- | --- | --- | --- |
| Client update of 3 fields | 436 to 466 | 417 to 430 | 387 to 405 |
| Client get | 80 to 94 | 78 to 82 | 73 to 87 |
| Response with 2 KB | 168 to 187 | 134 to 193 | 169 to 190 |
| Log entry of a write | 328 to 386 | 341 to 356 | 328 to 397 |
| Log entry of 8 deltas | 416 to 499 | 460 to 498 | 421 to 473 |
| Forwarded write | 328 to 412 | 343 to 362 | 341 to 355 |
| Its reply | 27 to 28 | 29 to 38 | 29 to 32 |
| Stream batch of 8 deltas | 205 to 276 | 200 to 263 | 152 to 164 |
| Raft batch of 4 appends | 523 to 617 | 547 to 619 | 454 to 480 |

The first generator passed lambdas to `readList` and `writeList`, as the old code did. In its own series it was about 10% slower on lists of deltas
and entries. The cause was not isolated. A loop per list type has no megamorphic call, and removed the loss. The reply is still 2 to 4 ns slower.
The Raft row generates only the batch around the messages. Generating those too took it from 463 to 506 ns down to 407 to 449 ns.
