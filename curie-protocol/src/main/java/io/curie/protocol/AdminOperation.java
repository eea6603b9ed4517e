package io.curie.protocol;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The operations of {@link Request.Admin}. {@code NODE_OK_TO_STOP} is {@code node.ok_to_stop}. */
public enum AdminOperation {
  STATUS(Service.COORDINATOR),
  LAYOUT_GET_VERSION(Service.COORDINATOR),
  NODE_ADD(Service.COORDINATOR),
  NODE_DRAIN(Service.COORDINATOR),
  NODE_REPLACE(Service.COORDINATOR),
  NODE_SET_ENDPOINTS(Service.COORDINATOR),
  NODE_REMOVE(Service.COORDINATOR),
  NODE_OK_TO_STOP(Service.COORDINATOR),
  SITE_DESCRIBE(Service.COORDINATOR),
  SITE_GET_EPOCHS(Service.COORDINATOR),
  SITE_FENCE(Service.COORDINATOR),
  SITE_OPEN(Service.COORDINATOR),
  SITE_RETIRE(Service.COORDINATOR),
  SITE_DRAIN(Service.COORDINATOR),
  SITE_RESUME(Service.COORDINATOR),
  SNAPSHOT_PIN(Service.COORDINATOR),
  SNAPSHOT_RENEW(Service.COORDINATOR),
  SNAPSHOT_UNPIN(Service.COORDINATOR),
  BACKUP_PIN(Service.COORDINATOR),
  BACKUP_UNPIN(Service.COORDINATOR),
  BACKUP_RECORD(Service.COORDINATOR),
  BACKUP_CHECK(Service.COORDINATOR),
  BACKUP_RESTORE(Service.COORDINATOR),
  BACKUP_READ(Service.MAINTENANCE),
  BACKUP_LIST_CHANGES(Service.MAINTENANCE),
  BACKUP_COMPARE(Service.MAINTENANCE),
  BACKUP_WRITE(Service.MAINTENANCE),
  BACKUP_WRITE_PART(Service.MAINTENANCE),
  SALVAGE_IDENTIFY(Service.MAINTENANCE),
  SALVAGE_STOP(Service.MAINTENANCE),
  SALVAGE_READ(Service.MAINTENANCE),
  ERASURE_FILTER(Service.MAINTENANCE),
  ERASURE_STATUS(Service.MAINTENANCE),
  VERIFY(Service.VERIFICATION),
  VERIFY_PROGRESS(Service.VERIFICATION),
  CREDENTIAL_CREATE(Service.CREDENTIALS),
  CREDENTIAL_ROTATE(Service.CREDENTIALS),
  CREDENTIAL_REVOKE(Service.CREDENTIALS),
  CREDENTIAL_SUSPEND(Service.CREDENTIALS),
  CREDENTIAL_ENABLE(Service.CREDENTIALS),
  CREDENTIAL_LIST(Service.CREDENTIALS),
  BACKUP_WRITE_COPIES(Service.COPIES),
  TABLE_MARK_COPY(Service.TABLE_DROPS),
  TABLE_DECLARE_ORIGIN(Service.TABLE_DROPS),
  TABLE_PURGE_HISTORY(Service.TABLE_DROPS),
  TABLE_DROP(Service.TABLE_DROPS);

  /** The part of a site that executes an operation. */
  public enum Service {
    COORDINATOR,
    MAINTENANCE,
    COPIES,
    VERIFICATION,
    CREDENTIALS,
    TABLE_DROPS
  }

  private final Service service;
  private final String wireName = name().toLowerCase(Locale.ROOT).replaceFirst("_", ".");

  AdminOperation(Service service) {
    this.service = service;
  }

  public Service getService() {
    return service;
  }

  /** Returns whether this operation writes definitions, and so honors an idempotency key. */
  public boolean changesCatalog() {
    return (service == Service.CREDENTIALS || service == Service.TABLE_DROPS)
        && !ReadOnlyOperations.containsName(wireName);
  }

  /**
   * Returns whether this operation edits or drains the site's nodes, and so honors an idempotency
   * key.
   */
  public boolean changesNodes() {
    return switch (this) {
      case NODE_ADD, NODE_DRAIN, NODE_REPLACE, NODE_SET_ENDPOINTS, NODE_REMOVE -> true;
      case SITE_DRAIN, SITE_RESUME -> true;
      default -> false;
    };
  }

  public boolean isAboutSnapshot() {
    return this == SNAPSHOT_PIN || this == SNAPSHOT_RENEW || this == SNAPSHOT_UNPIN;
  }

  public String getWireName() {
    return wireName;
  }

  /** Returns the operation named {@code wireName}, or null if this version has none. */
  static @Nullable AdminOperation findByWireName(String wireName) {
    for (AdminOperation operation : values()) {
      if (operation.wireName.equals(wireName)) {
        return operation;
      }
    }
    return null;
  }

  public void encode(ByteWriter writer) {
    writer.writeString(wireName);
  }

  public static AdminOperation decode(ByteReader reader) {
    AdminOperation operation = findByWireName(reader.readString());
    if (operation == null) {
      throw new MalformedDataException("administrative operation is unknown");
    }
    return operation;
  }
}
