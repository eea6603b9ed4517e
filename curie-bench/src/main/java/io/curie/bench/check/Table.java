package io.curie.bench.check;

import java.util.Locale;

/** The tables of a run. Each workload has its own. */
enum Table {
  REGISTERS,
  CAUSAL,
  INSERTS,
  MERGES,
  ERASURES,
  CASES,
  LOOKUPS,
  CONTEXTS,
  FORMS,
  REGIONS,
  PATIENTS,
  RESULTS,
  REPORTS,
  BATCHES,
  AUDITS,
  RECODED,
  BACKLOG;

  boolean hasSafeWrites() {
    return this == FORMS || this == INSERTS || this == CONTEXTS;
  }

  String getName(String prefix) {
    return prefix + name().toLowerCase(Locale.ROOT);
  }
}
