package io.curie.cli.transfer;

import io.curie.client.CurieClient;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Limits;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import java.io.IOException;
import java.util.Base64;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds in a table's change feed which records an interrupted import cannot have written. A read
 * does not show that, because a deleted record leaves no trace.
 */
final class ChangedKeys {
  /** A busy table's feed grows faster than one client reads it. */
  private static final int MAX_PAGE_COUNT = 200;

  /** Every key counts as changed since this cursor. */
  static final String NO_CURSOR = "";

  static final ChangedKeys NONE = new ChangedKeys(Set.of(), Set.of(), NO_CURSOR);
  static final ChangedKeys ALL = new ChangedKeys(null, Set.of(), NO_CURSOR);

  /** Is null if any key may have changed. */
  private final @Nullable Set<String> keys;

  /** The changes that a token with a {@code where} cannot read: deletions and other regions. */
  private final Set<String> aliases;

  private final String cursor;

  private ChangedKeys(@Nullable Set<String> keys, Set<String> aliases, String cursor) {
    this.keys = keys;
    this.aliases = aliases;
    this.cursor = cursor;
  }

  /** Returns false only if {@code key} has not changed. Its {@code alias} is "" if unknown. */
  boolean mayContain(String key, String alias) {
    return keys == null
        || keys.contains(key)
        || (alias.isEmpty() ? !aliases.isEmpty() : aliases.contains(alias));
  }

  /** Returns the cursor with which a preview gets the aliases, which is empty if none is needed. */
  byte[] getAliasCursor() {
    return Base64.getDecoder().decode(aliases.isEmpty() ? NO_CURSOR : cursor);
  }

  /** Returns the cursor for the changes from now on. */
  static String fetchCursor(CurieClient client, String table) throws IOException {
    Response page =
        client.execute(
            new Request.ReadChanges(table, 1, Request.ReadChanges.getCurrentPositionCursor(), 0));
    if (page instanceof Response.Failure(ErrorCode code, _) && code == ErrorCode.INVALID_REQUEST) {
      return NO_CURSOR; // The site has not been upgraded yet.
    }
    return Base64.getEncoder()
        .encodeToString(Responses.cast(page, Response.ChangePage.class).cursor());
  }

  /** Reads the changes since {@code cursor}. */
  static ChangedKeys fetchChangedKeys(CurieClient client, String table, String cursor)
      throws IOException {
    if (cursor.equals(NO_CURSOR)) {
      return ALL;
    }
    Set<String> keys = new HashSet<>();
    Set<String> aliases = new HashSet<>();
    byte[] position = Base64.getDecoder().decode(cursor);
    for (int pageCount = 0; pageCount < MAX_PAGE_COUNT; pageCount++) {
      Response response =
          client.execute(new Request.ReadChanges(table, Limits.MAX_ITEM_COUNT, position, 0));
      if (response instanceof Response.Failure(ErrorCode code, _)
          && (code == ErrorCode.CURSOR_EXPIRED || code == ErrorCode.INVALID_REQUEST)) {
        break;
      }
      Response.ChangePage page = Responses.cast(response, Response.ChangePage.class);
      if (page.changes().isEmpty()) {
        return new ChangedKeys(keys, aliases, cursor);
      }
      for (Response.Change change : page.changes()) {
        if (change.record() != null) {
          keys.add(change.record().key());
        } else if (change.key().startsWith(Response.Change.ALIAS_PREFIX)) {
          aliases.add(change.key());
        } else {
          keys.add(change.key());
        }
      }
      position = page.cursor();
    }
    return ALL;
  }
}
