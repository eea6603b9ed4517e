# A cursor expires instead of giving an inexact page

## Problem

No bounded [term history](bugs/moved-key-missed-by-pages.md) can both list each key once and keep every cursor valid. Release 0.2.0 kept the second promise: a page that lacked the history
set `indexing`, and could miss or repeat keys. A program that ignored the flag got a wrong list; in one test it missed 99 of 200 keys. A page with
[very many moved keys](bugs/old-cursor-times-out.md) timed out instead, and each retry added a read that ran on after its client had left.

## Decision

A page is exact, or it fails with `cursor_expired`. The field `indexing` stays in the responses, and is always false.

- **Lost history.** If an earlier page has listed keys of the cursor's group of partitions, the cursor expires. Otherwise the page reads the group again with new baselines, at most twice,
  and then answers `overloaded`, because the same request can succeed later.
- **Step limit.** A shard spends at most 1,024 steps of one page on the history: searches, removed postings, and postings of moved keys. The gateway asks no other replica, which would need as many.
- **Cancellation.** A server already sends a heartbeat for each slow call. A client answers one for a call that has ended with `Cancel`, and the handler polls that between its steps.
  So a timeout, a failure of another shard's part, a restarted gateway and a closed connection all cancel in the same way, and the next heartbeat replaces a lost message.

| Option | Why not |
| --- | --- |
| A request parameter that accepts inexact pages | It keeps the fallback, and a scan serves the same need exactly. |
| A limit on all steps of a page, or on its time | Pages of records with many terms are slow without any change, so they would expire on every attempt. |
| Send `Cancel` once, when the call ends | It can be lost, or overtake its call. |
| Cancel as soon as the connection closes | TCP cannot tell a client that has left from one that has closed only its sending half, and such requests must be answered. So a read always gets 2 s. |

## Cost, and what remains

- A cursor also expires if only keys outside its query used up the history, where 0.2.0 gave a flagged page that happened to be exact.
- A half-closed client gets `overloaded` for a page or count of over 2 s.
- A client that abandons a request but keeps its connection cancels nothing. Neither does one whose count a large site shares.

## Tests

`MovedKeyTest`, `OldCursorTest`, `OverflowHistoryTest` and `LargeQueryTest.readIsCancelledWhenItsClientCloses`. The simulator and `curie check` had sent only queries for one term, in which no key can move.
Both now also page through all statuses, and accept only an exact result or `cursor_expired`.
