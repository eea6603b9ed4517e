package io.curie.shard.catalog;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.curie.control.api.SiteLayout;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The credentials of a {@link Catalog}, from these records of the system table:
 *
 * <pre>
 * credential/NAME[/HASH]  [role, [table, ...], tokenHash, [field, ...], expiryMillis,
 *                          [lineage, ...], [requiredHash, ...], [predecessorHash, ...],
 *                          {@link AccessRules}]
 * revocation/LINEAGE      []
 * expiry/HASH[/MILLIS]    [expiryMillis]
 * suspension/HASH/BACKUP  [actor, ...]
 * accepted/ACTOR          [hashPrefix, ...]
 * approval/HASH/ACTOR     [actor]
 * bootstrap/ACTOR/NODE    []
 * </pre>
 *
 * <p>A credential's record is never rewritten, because that would undo a concurrent revocation. So
 * a rotation's earlier expiry and a restore's suspension are records of their own. A suspension
 * precedes the restored credential in every site, so a site that lists the token as accepted had it
 * from another source. Such a site ignores the suspension, and deletes it causally after the
 * revocations that it knows.
 *
 * <p>A creation starts a lineage, and a rotation inherits those of its predecessors. A revocation
 * names lineages, and so also ends the tokens that a concurrent rotation issued. Release 0.1.0
 * revoked by deletion alone, so the successors of its tokens require their records, which no
 * rotation deletes.
 *
 * <p>A rolled-back incarnation may have lost any revocation, and receives no more. It suspends each
 * token that has no approval for its actor. Other incarnations ignore that approval.
 *
 * <p>A node records that its bootstrap token is disabled. The record names the incarnation, because
 * a wiped or restored site needs that token.
 */
public final class Credentials {
  private static final String CREDENTIAL = "credential";
  private static final String EXPIRY = "expiry";
  private static final String REVOCATION = "revocation";
  private static final String SUSPENSION = "suspension";
  private static final String APPROVAL = "approval";
  private static final String ACCEPTED = "accepted";
  private static final String BOOTSTRAP = "bootstrap";

  /** One node whose configuration lacks the setting by mistake must not lock out the operator. */
  private static final int MIN_DISABLING_NODE_COUNT = 2;

  private static final int HASH_PREFIX_LENGTH = 16;
  private static final int REQUIRED_HASHES_INDEX = 6;
  private static final int PREDECESSOR_HASHES_INDEX = 7;
  private static final int RULES_INDEX = 8;

  /** Release 0.1.0 wrote no fields, expiry or lineages. Its token's hash is the lineage. */
  private static final int MIN_ITEM_COUNT = 3;

  private final List<Credential> credentials = new ArrayList<>();
  private final Map<String, Credential> credentialsByHash = new HashMap<>();
  private final Map<String, Long> expiryMillisByHash = new HashMap<>();
  private final SetMultimap<String, String> keysByHash = LinkedHashMultimap.create();
  private final SetMultimap<String, String> suspensionKeysByHash = LinkedHashMultimap.create();
  private final SetMultimap<String, String> acceptedPrefixesByKey = LinkedHashMultimap.create();
  private final SetMultimap<String, String> predecessorsByHash = LinkedHashMultimap.create();
  private final SetMultimap<String, Credential> credentialsByGroup = LinkedHashMultimap.create();

  /** The tokens to which two sites gave different restrictions. Neither applies. */
  private final Set<String> contradictoryHashes = new HashSet<>();

  private final Set<String> bootstrapKeys = new HashSet<>();
  private final Set<String> replacedHashes = new HashSet<>();
  private final Set<String> version1Hashes = new HashSet<>();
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
        replacedHashes.add(parts[1]);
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
      }
      case ACCEPTED -> acceptedPrefixesByKey.putAll(key, Catalog.toStrings(items));
      case APPROVAL -> keysByHash.put(parts[1], key);
      case BOOTSTRAP -> bootstrapKeys.add(key);
      default -> {} // Written by a newer version during a rolling upgrade.
    }
  }

  private void addCredential(String key, String name, List<Value> items) {
    if (items.size() > REQUIRED_HASHES_INDEX
        && !version1Hashes.containsAll(
            Catalog.toStrings(items.get(REQUIRED_HASHES_INDEX).asList()))) {
      return;
    }
    String hash = items.get(2).asString();
    List<FieldPath> fields = List.of();
    List<String> lineages = List.of(hash);
    if (items.size() > MIN_ITEM_COUNT) {
      fields = FieldPath.parseAll(Catalog.toStrings(items.get(3).asList()));
      expiryMillisByHash.merge(hash, items.get(4).asLong(), Math::min);
      lineages = Catalog.toStrings(items.get(5).asList());
    } else {
      version1Hashes.add(hash);
    }
    if (items.size() > PREDECESSOR_HASHES_INDEX) {
      predecessorsByHash.putAll(
          hash, Catalog.toStrings(items.get(PREDECESSOR_HASHES_INDEX).asList()));
    }
    Role role = Role.fromWireName(items.get(0).asString());
    AccessRules rules =
        items.size() > RULES_INDEX
            ? AccessRules.parse(items.get(RULES_INDEX).asMap())
            : AccessRules.NONE;
    var credential =
        new Credential(name, role, Catalog.toStrings(items.get(1).asList()), fields, hash, rules);
    if (rules.group() != null) {
      credentialsByGroup.put(rules.group(), credential);
    }
    Credential other = credentialsByHash.getOrDefault(hash, credential);
    if (!haveEqualLimits(other, credential)) {
      contradictoryHashes.add(hash);
    }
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

  /**
   * Returns the credential of {@code tokenHash}, unless it is suspended, contradictory or expired.
   */
  public @Nullable Credential findValid(String tokenHash, SiteLayout layout, long nowMillis) {
    return isSuspended(tokenHash, layout)
            || isContradictory(tokenHash, layout)
            || nowMillis >= getExpiryMillis(tokenHash)
        ? null
        : credentialsByHash.get(tokenHash);
  }

  /** Returns the hashes of the tokens that the rotation which issued {@code tokenHash} has read. */
  public List<String> listPredecessors(String tokenHash) {
    return List.copyOf(predecessorsByHash.get(tokenHash));
  }

  /** Returns the valid credentials of {@code groups}. */
  public List<Credential> listValid(Collection<String> groups, SiteLayout layout, long nowMillis) {
    return groups.stream()
        .flatMap(group -> credentialsByGroup.get(group).stream())
        .filter(credential -> findValid(credential.tokenHash(), layout, nowMillis) != null)
        .toList();
  }

  /**
   * Returns whether two sites gave different permissions to one token, or to one group under one
   * name. A definition that a restore has suspended contradicts nothing.
   */
  public boolean isContradictory(String tokenHash, SiteLayout layout) {
    Credential credential = credentialsByHash.get(tokenHash);
    String group = credential == null ? null : credential.rules().group();
    if (credential == null || group == null) {
      return contradictoryHashes.contains(tokenHash);
    }
    return !isSuspended(tokenHash, layout)
        && credentialsByGroup.get(group).stream()
            .anyMatch(
                other ->
                    other.name().equals(credential.name())
                        && !(other.role() == credential.role()
                            && haveEqualLimits(other, credential))
                        && !isSuspended(other.tokenHash(), layout));
  }

  /** Only the role {@code count} has fields. */
  private static boolean haveEqualLimits(Credential first, Credential second) {
    return first.rules().equals(second.rules())
        && Set.copyOf(first.tables()).equals(Set.copyOf(second.tables()))
        && (first.role() != second.role()
            || Set.copyOf(first.fields()).equals(Set.copyOf(second.fields())));
  }

  /** Returns whether the site has disabled the bootstrap token on the node {@code nodeId}. */
  public boolean isBootstrapDisabled(SiteLayout layout, int nodeId) {
    if (bootstrapKeys.isEmpty()) {
      return false;
    }
    long disabledCount =
        layout.nodes().stream().filter(node -> hasBootstrapRecord(layout, node.id())).count();
    return hasBootstrapRecord(layout, nodeId)
        || disabledCount >= Math.clamp(layout.nodes().size() - 1, 1, MIN_DISABLING_NODE_COUNT);
  }

  public boolean hasBootstrapRecord(SiteLayout layout, int nodeId) {
    return bootstrapKeys.contains(getBootstrapKey(layout.actor(), nodeId));
  }

  public static String getBootstrapKey(int actor, int nodeId) {
    return BOOTSTRAP + "/" + Integer.toHexString(actor) + "/" + nodeId;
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

  public List<Credential> listWithLineages(List<String> lineages) {
    return getAll().stream()
        .filter(each -> lineages.stream().anyMatch(lineagesByHash.get(each.tokenHash())::contains))
        .toList();
  }

  public List<String> getLineages(String name) {
    return getNamed(name).stream()
        .flatMap(credential -> lineagesByHash.get(credential.tokenHash()).stream())
        .distinct()
        .toList();
  }

  /**
   * Returns the earliest time at which a name loses its last valid token, or {@link
   * Long#MAX_VALUE}. So the end of a rotation's grace period does not count.
   */
  public long getNextExpiryMillis(SiteLayout layout, long nowMillis) {
    Map<String, Long> expiryMillisByName = new HashMap<>();
    credentialsByHash.forEach(
        (hash, credential) -> {
          if (findValid(hash, layout, nowMillis) != null) {
            expiryMillisByName.merge(credential.name(), getExpiryMillis(hash), Math::max);
          }
        });
    return expiryMillisByName.values().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  /** Returns {@link Long#MAX_VALUE} for a token that does not expire. */
  public long getExpiryMillis(String tokenHash) {
    Long expiryMillis = expiryMillisByHash.get(tokenHash);
    return expiryMillis == null ? Long.MAX_VALUE : expiryMillis;
  }

  public boolean isSuspended(String tokenHash, SiteLayout layout) {
    return (suspensionKeysByHash.containsKey(tokenHash) && !isAccepted(tokenHash, layout.actor()))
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
    return suspensionKeysByHash.entries().stream()
        .filter(entry -> isAccepted(entry.getKey(), actor))
        .map(Map.Entry::getValue)
        .toList();
  }

  private boolean isAccepted(String tokenHash, int actor) {
    return acceptedPrefixesByKey.containsEntry(
        getAcceptedKey(actor), tokenHash.substring(0, HASH_PREFIX_LENGTH));
  }

  /** Returns the site's list of accepted tokens, or null if the stored one is current. */
  public @Nullable Value findAcceptedUpdate(SiteLayout layout) {
    Set<String> prefixes = new TreeSet<>();
    for (String hash : credentialsByHash.keySet()) {
      if (!isSuspended(hash, layout)) {
        prefixes.add(hash.substring(0, HASH_PREFIX_LENGTH));
      }
    }
    return prefixes.equals(acceptedPrefixesByKey.get(getAcceptedKey(layout.actor())))
        ? null
        : Value.from(List.copyOf(prefixes));
  }

  /** Returns whether a rotation has given the token a successor. */
  public boolean isReplaced(String tokenHash) {
    // Format version 2 wrote no expiry for a token that ended within the grace period.
    List<String> successorHashes =
        lineagesByHash.get(tokenHash).stream()
            .flatMap(lineage -> successorsByLineage.get(lineage).stream())
            .map(Credential::tokenHash)
            .toList();
    return replacedHashes.contains(tokenHash)
        || (!successorHashes.isEmpty() && !successorHashes.contains(tokenHash));
  }

  /** Returns whether the rotation that issued {@code successorHash} has read {@code tokenHash}. */
  public boolean isPredecessor(String tokenHash, String successorHash) {
    return predecessorsByHash.containsEntry(successorHash, tokenHash);
  }

  /** Returns whether release 0.1.0 created the token. */
  public boolean isVersion1(String tokenHash) {
    return version1Hashes.contains(tokenHash);
  }

  public static String getAcceptedKey(int actor) {
    return ACCEPTED + "/" + Integer.toHexString(actor);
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

  /** Each expiry has its own record, so that a later one cannot overwrite an earlier one. */
  public static String getExpiryKey(String tokenHash, long expiryMillis) {
    return EXPIRY + "/" + tokenHash + "/" + expiryMillis;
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
      Credential credential,
      long expiryMillis,
      List<String> lineages,
      List<String> requiredHashes,
      List<String> predecessorHashes) {
    List<Object> items =
        Lists.newArrayList(
            credential.role().getWireName(),
            credential.tables(),
            credential.tokenHash(),
            Catalog.toDefinition(credential.fields()),
            expiryMillis,
            lineages,
            requiredHashes,
            predecessorHashes);
    if (!credential.rules().equals(AccessRules.NONE)) {
      items.add(credential.rules().toMembers());
    }
    return Value.from(items);
  }
}
