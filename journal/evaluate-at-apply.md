# Writes are evaluated when they are applied

## Problem

A write depends on the record: preconditions, type checks, a counter's running total, the entries
that it clears. The leader pipelines many writes, some to the same key, and admissions of remote
deltas are interleaved with them.

## Options

1. **The leader evaluates, and logs the delta.** Followers need not read the record to evaluate. But
   the leader must evaluate against its uncommitted writes and against admissions that are proposed
   and not yet applied. That is a second, speculative copy of the state, which must be rolled back
   when leadership ends, and a rejection computed from it is itself speculative.
2. **The log holds the request, and each replica evaluates it.** No speculative state. Each of the
   three local replicas evaluates; the twelve remote ones only apply the delta.

Followers read the record in both options, because they maintain their own postings. Option 1 would
therefore save only the evaluation on 2 of 15 replicas. It was not built.

## Decision

Option 2. The dot, the epoch, idempotency and every precondition are decided in one place, in log
order. The rule that a partition's epoch advances in log order with its writes holds by construction.

## Consequences

- A rejected write occupies a log entry, and its rejection is stored under its idempotency key. The
  first version stored only successes. Then an attempt that is stuck in a paused node can apply after
  its retry was reported as `precondition_failed`.
- `site_behind` is the exception: it is not stored, so that a retry can succeed.
- Evaluation must be deterministic across versions that run together. A change of its meaning needs a
  new command tag.
