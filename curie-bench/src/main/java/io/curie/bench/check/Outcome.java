package io.curie.bench.check;

/** What a client knows about the effect of a request. */
enum Outcome {
  OK,
  /** Not applied. */
  REFUSED,
  /** It may be applied, at any time after its start. */
  UNKNOWN
}
