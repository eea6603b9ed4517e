package io.curie.protocol;

import java.util.EnumSet;
import java.util.Set;

/** The administrative operations that change nothing, and so have no unknown outcome. */
public final class ReadOnlyOperations {
  private static final Set<AdminOperation> OPERATIONS =
      EnumSet.of(
          AdminOperation.STATUS,
          AdminOperation.LAYOUT_GET_VERSION,
          AdminOperation.NODE_OK_TO_STOP,
          AdminOperation.SITE_DESCRIBE,
          AdminOperation.SITE_GET_EPOCHS,
          AdminOperation.BACKUP_CHECK,
          AdminOperation.BACKUP_READ,
          AdminOperation.BACKUP_LIST_CHANGES,
          AdminOperation.SALVAGE_READ,
          AdminOperation.ERASURE_FILTER,
          AdminOperation.ERASURE_STATUS,
          AdminOperation.TABLE_PURGE_HISTORY,
          AdminOperation.VERIFY,
          AdminOperation.VERIFY_PROGRESS,
          AdminOperation.CREDENTIAL_LIST);

  private ReadOnlyOperations() {}

  public static boolean containsName(String wireName) {
    return OPERATIONS.contains(AdminOperation.findByWireName(wireName));
  }
}
