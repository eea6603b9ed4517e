package io.curie.shard.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.curie.crdt.Restriction;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bearer token's permissions. The token itself is stored nowhere.
 *
 * @param tables the tables that the credential is limited to; empty for all
 * @param fields the fields whose values role {@link Role#COUNT} may list
 * @param tokenHash the result of {@link #hashToken}, or for a group see {@link #forGroup}
 */
public record Credential(
    String name,
    Role role,
    List<String> tables,
    List<FieldPath> fields,
    String tokenHash,
    AccessRules rules) {
  public Credential(
      String name, Role role, List<String> tables, List<FieldPath> fields, String tokenHash) {
    this(name, role, tables, fields, tokenHash, AccessRules.NONE);
  }

  /**
   * Returns the credential of the group in {@code rules}. Its hash covers all of its permissions,
   * so a site that accepts it confirms no other definition from a backup. No token has that hash,
   * because its input is not UTF-8.
   */
  public static Credential forGroup(
      String name, Role role, List<String> tables, List<FieldPath> fields, AccessRules rules) {
    Value definition =
        Value.from(
            List.of(
                name,
                role.getWireName(),
                tables,
                fields.stream().map(FieldPath::toString).toList(),
                rules.toMembers()));
    String hash =
        Hashing.sha256()
            .newHasher()
            .putByte((byte) 0xFF)
            .putBytes(definition.toBytes())
            .hash()
            .toString();
    return new Credential(name, role, tables, fields, hash, rules);
  }

  public Restriction getRestriction() {
    return rules.restriction();
  }

  /** Returns the hexadecimal SHA-256 of {@code token}. Tokens are random, so it needs no salt. */
  public static String hashToken(String token) {
    return Hashing.sha256().hashString(token, UTF_8).toString();
  }

  /**
   * Returns whether this credential permits an operation that needs {@code requiredRole}.
   *
   * @param table null for an operation on the whole cluster, which no table scope permits
   */
  public boolean allows(Role requiredRole, @Nullable String table) {
    return role.compareTo(requiredRole) >= 0
        && (tables.isEmpty() || (table != null && tables.contains(table)));
  }

  public boolean mayListValues(FieldPath field) {
    return role != Role.COUNT || fields.contains(field);
  }
}
