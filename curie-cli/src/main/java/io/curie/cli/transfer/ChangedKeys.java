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
import java.util.function.Predicate;

/**
 * Finds in a table's change feed which records an interrupted import cannot have written. A read
 * does not show that, because a deleted record leaves no trace.
 */
final class ChangedKeys {
  /** A busy table's feed grows faster than one client reads it. */
  private static final int MAX_PAGE_COUNT = 200;

  /** Every key counts as changed since this cursor. */
  static final String NO_CURSOR = "";

  private ChangedKeys() {}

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

  /** Returns a test that is false only for keys that have not changed since {@code cursor}. */
  static Predicate<String> fetchChangedKeys(CurieClient client, String table, String cursor)
      throws IOException {
    if (cursor.equals(NO_CURSOR)) {
      return _ -> true;
    }
    Set<String> keys = new HashSet<>();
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
        return keys::contains;
      }
      for (Response.Change change : page.changes()) {
        if (change.record() != null) {
          keys.add(change.record().key());
        } else if (change.key().startsWith(Response.Change.ALIAS_PREFIX)) {
          return _ -> true; // The token cannot tell which key this deletion has.
        } else {
          keys.add(change.key());
        }
      }
      position = page.cursor();
    }
    return _ -> true;
  }
}
