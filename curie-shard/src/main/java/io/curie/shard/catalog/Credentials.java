package io.curie.shard.catalog;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.curie.control.api.SiteLayout;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The credentials of a {@link Catalog}, from these records of the system table:
 *
 * <pre>
 * credential/NAME[/HASH]  [role, [table, ...], tokenHash, [field, ...], expiryMillis,
 *                          [lineage, ...]]
 * revocation/LINEAGE      []
 * expiry/HASH             [expiryMillis]
 * suspension/HASH/BACKUP  [actor, ...]
 * approval/HASH/ACTOR     [actor]
 * </pre>
 *
 * <p>A credential's record is never rewritten, because that would undo a concurrent revocation. So
 * a rotation's earlier expiry and a restore's suspension are records of their own. A suspension
 * lists the incarnations that existed at its backup: one that still runs knows the later
 * revocations, and deletes the suspension causally after them.
 *
 * <p>A creation starts a lineage, and a rotation inherits those of its predecessors. A revocation
 * names lineages, and so also ends the tokens that a concurrent rotation issued.
 *
 * <p>A rolled-back incarnation may have lost any revocation, and receives no more. It suspends each
 * token that has no approval for its actor. Other incarnations ignore that approval.
 */
public final class Credentials {
  private static final String CREDENTIAL = "credential";
  private static final String EXPIRY = "expiry";
  private static final String REVOCATION = "revocation";
  private static final String SUSPENSION = "suspension";
  private static final String APPROVAL = "approval";

  /** Release 0.1.0 wrote no fields, expiry or lineages. Its token's hash is the lineage. */
  private static final int MIN_ITEM_COUNT = 3;

  private final List<Credential> credentials = new ArrayList<>();
  private final Map<String, Credential> credentialsByHash = new HashMap<>();
  private final Map<String, Long> expiryMillisByHash = new HashMap<>();
  private final SetMultimap<String, String> keysByHash = LinkedHashMultimap.create();
  private final SetMultimap<String, String> suspensionKeysByHash = LinkedHashMultimap.create();
  private final SetMultimap<Integer, String> suspensionKeysByActor = LinkedHashMultimap.create();
  private final SetMultimap<String, String> lineagesByHash = LinkedHashMultimap.create();
  private final SetMultimap<String, Credential> successorsByLineage = LinkedHashMultimap.create();

  Credentials() {}

  /** Adds a value of the record {@code key}. Calls must be in key order. */
  void addDefinition(String key, List<Value> items) {
    String[] parts = key.split("/", -1);
    switch (parts[0]) {
      case CREDENTIAL -> addCredential(key, parts[1], items);
      case EXPIRY -> {
        keysByHash.put(parts[1], key);
        expiryMillisByHash.merge(parts[1], items.getFirst().asLong(), Math::min);
      }
      case REVOCATION -> {
        for (Credential successor : successorsByLineage.get(parts[1])) {
          credentials.remove(successor);
          credentialsByHash.remove(successor.tokenHash());
        }
      }
      case SUSPENSION -> {
        keysByHash.put(parts[1], key);
        suspensionKeysByHash.put(parts[1], key);
        items.forEach(actor -> suspensionKeysByActor.put((int) actor.asLong(), key));
      }
      case APPROVAL -> keysByHash.put(parts[1], key);
      default -> {} // Written by a newer version during a rolling upgrade.
    }
  }

  private void addCredential(String key, String name, List<Value> items) {
    String hash = items.get(2).asString();
    List<FieldPath> fields = List.of();
    List<String> lineages = List.of(hash);
    if (items.size() > MIN_ITEM_COUNT) {
      fields = FieldPath.parseAll(Catalog.toStrings(items.get(3).asList()));
      expiryMillisByHash.merge(hash, items.get(4).asLong(), Math::min);
      lineages = Catalog.toStrings(items.get(5).asList());
    }
    Role role = Role.fromWireName(items.get(0).asString());
    var credential =
        new Credential(name, role, Catalog.toStrings(items.get(1).asList()), fields, hash);
    credentials.add(credential);
    keysByHash.put(hash, key);
    lineagesByHash.putAll(hash, lineages);
    if (key.equals(getRotationKey(credential))) {
      lineages.forEach(lineage -> successorsByLineage.put(lineage, credential));
    }
    // Two sites can give one token two names during a split.
    credentialsByHash.merge(
        hash, credential, BinaryOperator.minBy(Comparator.comparing(Credential::role)));
  }

  /** Returns the credential of {@code tokenHash}, unless it is suspended or has expired. */
  public @Nullable Credential findValid(String tokenHash, SiteLayout layout, long nowMillis) {
    return isSuspended(tokenHash, layout) || nowMillis >= getExpiryMillis(tokenHash)
        ? null
        : credentialsByHash.get(tokenHash);
  }

  /** Returns all credentials in name order. A name has several after a rotation or a split. */
  public List<Credential> getAll() {
    return credentials.stream().sorted(Comparator.comparing(Credential::name)).toList();
  }

  public List<Credential> getNamed(String name) {
    return credentials.stream().filter(credential -> credential.name().equals(name)).toList();
  }

  public boolean containsToken(String tokenHash) {
    return lineagesByHash.containsKey(tokenHash);
  }

  public List<String> getLineages(String name) {
    return getNamed(name).stream()
        .flatMap(credential -> lineagesByHash.get(credential.tokenHash()).stream())
        .distinct()
        .toList();
  }

  /** Returns {@link Long#MAX_VALUE} for a token that does not expire. */
  public long getExpiryMillis(String tokenHash) {
    Long expiryMillis = expiryMillisByHash.get(tokenHash);
    return expiryMillis == null ? Long.MAX_VALUE : expiryMillis;
  }

  public boolean isSuspended(String tokenHash, SiteLayout layout) {
    return suspensionKeysByHash.containsKey(tokenHash)
        || (layout.isRolledBack()
            && !keysByHash.containsEntry(tokenHash, getApprovalKey(tokenHash, layout.actor())));
  }

  /** Returns the keys of all records about a token: its credentials, then its restrictions. */
  public List<String> getKeys(String tokenHash) {
    return List.copyOf(keysByHash.get(tokenHash));
  }

  public List<String> getSuspensionKeys(String tokenHash) {
    return List.copyOf(suspensionKeysByHash.get(tokenHash));
  }

  /** Returns the keys of the suspensions that the incarnation {@code actor} may end. */
  public List<String> getConfirmableSuspensionKeys(int actor) {
    return List.copyOf(suspensionKeysByActor.get(actor));
  }

  /** Returns whether all concurrent values of the record {@code key} apply. */
  static boolean isMultiValued(String key) {
    return Set.of(CREDENTIAL, EXPIRY).contains(key.split("/", -1)[0]);
  }

  public static String getCreationKey(String name) {
    return CREDENTIAL + "/" + name;
  }

  public static String getRotationKey(Credential credential) {
    return getCreationKey(credential.name()) + "/" + credential.tokenHash();
  }

  public static String getExpiryKey(String tokenHash) {
    return EXPIRY + "/" + tokenHash;
  }

  public static String getRevocationKey(String lineage) {
    return REVOCATION + "/" + lineage;
  }

  public static String getSuspensionKey(String tokenHash, String backupId) {
    return SUSPENSION + "/" + tokenHash + "/" + backupId;
  }

  public static String getApprovalKey(String tokenHash, int actor) {
    return APPROVAL + "/" + tokenHash + "/" + Integer.toHexString(actor);
  }

  public static Value toDefinition(
      Credential credential, long expiryMillis, List<String> lineages) {
    return Value.from(
        List.of(
            credential.role().getWireName(),
            credential.tables(),
            credential.tokenHash(),
            Catalog.toDefinition(credential.fields()),
            expiryMillis,
            lineages));
  }
}
