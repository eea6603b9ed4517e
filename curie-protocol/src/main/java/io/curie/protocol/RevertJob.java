package io.curie.protocol;

import org.jspecify.annotations.Nullable;

/**
 * Undoes the writes of {@code job} to about {@code limit} further records, and returns a {@link
 * RevertPage}. It is safe to repeat, so it needs no idempotency key.
 *
 * @param isDryRun whether to report the changes without making them
 * @param user the end user that the history entries of the revert name
 * @param returnsVersion false only for a client of 0.3.0, which cannot read a page with a version
 */
@Encoded.Tag({123, 124})
public record RevertJob(
    String table,
    String job,
    boolean isDryRun,
    @Nullable String user,
    int limit,
    byte @Nullable [] cursor,
    @Encoded.InTag boolean returnsVersion)
    implements Request.TableRequest {
  public static final int MAX_LIMIT = 1000;

  public RevertJob(
      String table,
      String job,
      boolean isDryRun,
      @Nullable String user,
      int limit,
      byte @Nullable [] cursor) {
    this(table, job, isDryRun, user, limit, cursor, /* returnsVersion= */ true);
  }

  public RevertJob(
      String table,
      String job,
      boolean isDryRun,
      @Nullable String user,
      int limit,
      byte @Nullable [] cursor,
      boolean returnsVersion) {
    Limits.checkTableName(table);
    Limits.checkName("job", job);
    if (limit < 1 || limit > MAX_LIMIT) {
      throw CurieException.invalidRequest("limit of a revert must be from 1 to " + MAX_LIMIT);
    }
    this.table = table;
    this.job = job;
    this.isDryRun = isDryRun;
    this.user = new Attribution(user, null).user();
    this.limit = limit;
    this.cursor = cursor;
    this.returnsVersion = returnsVersion;
  }
}
