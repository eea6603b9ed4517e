package io.curie.shard.catalog;

import io.curie.protocol.CurieException;
import java.util.Locale;

/** What a credential permits. Each role includes the roles that are declared before it. */
public enum Role {
  COUNT,
  READ,
  WRITE,
  ADMIN;

  /** Returns the name in requests and in the catalog, such as {@code read}. */
  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public static Role fromWireName(String wireName) {
    for (Role role : values()) {
      if (role.getWireName().equals(wireName)) {
        return role;
      }
    }
    throw CurieException.invalidRequest("role must be admin, write, read or count");
  }
}
