package io.curie.peers.postgresql;

import java.util.Locale;

/** The schemas that the comparison tries. Both have the registry's three indexes. */
enum Layout {
  /** A count scans a range of an index. */
  SCANS,
  /** A count reads a table that triggers maintain in each write's transaction. */
  TRIGGERS;

  /** The free space of each page lets an update of unindexed columns skip the indexes. */
  static final String CREATE_TABLE =
      """
      DROP TABLE IF EXISTS cases, counts;
      CREATE TABLE cases (key text PRIMARY KEY, %s text, symptoms text[], contact_count bigint)
        WITH (fillfactor = 70)"""
          .formatted(String.join(" text, ", CaseStore.TEXT_COLUMNS));

  /** With the keys in the indexes, a page needs the table only for recently changed rows. */
  private static final String CREATE_INDEXES =
      """
      CREATE INDEX ON cases (postcode, status) INCLUDE (key);
      CREATE INDEX ON cases (patient_id) INCLUDE (key);
      CREATE INDEX ON cases (disease, status, onset_date);
      """;

  /** The trigger locks the rows of {@code counts} in key order, so writes cannot deadlock. */
  private static final String CREATE_COUNTS =
      """
      CREATE TABLE counts (value text, status text, case_count bigint, PRIMARY KEY (value, status))
        WITH (fillfactor = 20);
      INSERT INTO counts SELECT value, status, count(*)
        FROM cases, unnest(ARRAY[postcode, disease]) AS value GROUP BY 1, 2;
      CREATE OR REPLACE FUNCTION update_counts() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        INSERT INTO counts SELECT value, status, sum(change)
          FROM (VALUES (OLD.postcode, OLD.status, -1), (OLD.disease, OLD.status, -1),
            (NEW.postcode, NEW.status, 1), (NEW.disease, NEW.status, 1)) AS c (value, status, change)
          WHERE value IS NOT NULL GROUP BY 1, 2 HAVING sum(change) <> 0 ORDER BY 1, 2
          ON CONFLICT (value, status) DO UPDATE SET case_count = counts.case_count + excluded.case_count;
        RETURN NULL;
      END $$;
      CREATE TRIGGER update_counts AFTER INSERT OR DELETE OR UPDATE OF postcode, disease, status
        ON cases FOR EACH ROW EXECUTE FUNCTION update_counts();
      """;

  /** Returns the statements that follow the load. */
  String getIndexStatements() {
    return this == TRIGGERS ? CREATE_INDEXES + CREATE_COUNTS : CREATE_INDEXES;
  }

  /** Returns the query of each status's count among the cases whose {@code column} is $1. */
  String getCountQuery(String column) {
    return this == TRIGGERS
        ? "SELECT status, case_count FROM counts WHERE value = $1"
        : "SELECT status, count(*) FROM cases WHERE " + column + " = $1 GROUP BY status";
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
