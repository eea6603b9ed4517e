package io.curie.shard.admin;

import io.curie.control.api.AdminArguments;
import io.curie.control.api.SiteDirectory;
import io.curie.control.api.SiteLayout;
import io.curie.crdt.VersionVector;
import io.curie.protocol.AdminOperation;
import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Limits;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Value;
import io.curie.runtime.Clock;
import io.curie.shard.catalog.AccessRules;
import io.curie.shard.catalog.BootstrapSetting;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.Credential;
import io.curie.shard.catalog.Credentials;
import io.curie.shard.catalog.Role;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The administrative operations on credentials. docs/security.md lists their arguments. */
public final class CredentialService {
  private static final Pattern TOKEN_HASH = Pattern.compile("[0-9a-f]{64}");
  private static final long MAX_LIFETIME_SECONDS = Duration.ofDays(36_500).toSeconds();

  /** What an operation writes, and then responds. */
  private record Plan(List<CatalogChange> changes, Map<String, ?> result) {}

  private final CatalogService catalogService;
  private final SiteDirectory directory;
  private final Clock clock;
  private boolean isConfirming;
  private boolean isRecordingBootstrap;

  public CredentialService(CatalogService catalogService, SiteDirectory directory, Clock clock) {
    this.catalogService = catalogService;
    this.directory = directory;
    this.clock = clock;
  }

  public void execute(
      AdminOperation operation, AdminArguments arguments, Consumer<Response> callback) {
    executePlan(
        operation,
        arguments,
        response -> {
          if (response.equals(CatalogWriter.SUPERSEDED)) {
            // An overlapping attempt planned other times. The new plan sees its writes.
            executePlan(operation, arguments, callback);
          } else {
            callback.accept(response);
          }
        });
  }

  private void executePlan(
      AdminOperation operation, AdminArguments arguments, Consumer<Response> callback) {
    catalogService.withCurrentCatalog(
        callback,
        catalog -> {
          Credentials current = catalog.getCredentials();
          if (operation == AdminOperation.CREDENTIAL_LIST) {
            callback.accept(new Response.Admin(Value.from(describeAll(current))));
            return;
          }
          Plan plan;
          try {
            plan = planOperation(operation, current, arguments);
          } catch (CurieException refusal) {
            if (refusal.getCode() != ErrorCode.PRECONDITION_FAILED
                && refusal.getCode() != ErrorCode.NOT_FOUND) {
              throw refusal;
            }
            // The request's own earlier attempt may have added the token, or removed the name.
            Plan rest = planCompletion(operation, current, arguments);
            if (rest == null) {
              throw refusal;
            }
            catalogService.runIfRepeated(
                () -> catalogService.applyChanges(rest.changes(), rest.result(), callback),
                Response.Failure.of(refusal),
                callback);
            return;
          }
          catalogService.applyChanges(plan.changes(), plan.result(), callback);
        });
  }

  private Plan planOperation(
      AdminOperation operation, Credentials current, AdminArguments arguments) {
    return switch (operation) {
      case CREDENTIAL_CREATE -> planCreation(current, arguments);
      case CREDENTIAL_ROTATE -> planRotation(current, arguments);
      case CREDENTIAL_REVOKE -> planRevocation(current, arguments);
      case CREDENTIAL_SUSPEND -> planSuspension(current, arguments);
      case CREDENTIAL_ENABLE -> planEnabling(current, arguments);
      default -> throw new IllegalArgumentException("another service has operation=" + operation);
    };
  }

  /**
   * Returns what an earlier attempt has left to do, or null if {@code current} lacks its effect.
   */
  private @Nullable Plan planCompletion(
      AdminOperation operation, Credentials current, AdminArguments arguments) {
    String name = getName(arguments);
    if (operation == AdminOperation.CREDENTIAL_REVOKE) {
      return new Plan(List.of(), Map.of("name", name));
    }
    String hash =
        operation == AdminOperation.CREDENTIAL_CREATE
            ? parseCredential(arguments).tokenHash()
            : null;
    for (Credential issued : current.getNamed(name)) {
      if (issued.tokenHash().equals(hash == null ? arguments.getString("token_hash") : hash)) {
        List<Credential> others =
            current.getNamed(name).stream()
                .filter(other -> current.isPredecessor(other.tokenHash(), issued.tokenHash()))
                .toList();
        boolean replacesOthers =
            operation == AdminOperation.CREDENTIAL_ROTATE
                && !current.isReplaced(issued.tokenHash());
        List<CatalogChange> changes =
            replacesOthers ? listExpiries(current, others, arguments) : List.of();
        boolean isSuspended = current.isSuspended(issued.tokenHash(), directory.getLayout());
        return addApprovals(
            new Plan(changes, describe(issued)), isSuspended ? List.of(issued) : List.of());
      }
    }
    return null;
  }

  /**
   * Records the tokens that this incarnation accepts, and ends other sites' suspensions of them.
   */
  public void confirmSuspendedTokens(Credentials cached) {
    if (isConfirming || !directory.hasLayout() || listConfirmations(cached).isEmpty()) {
      return;
    }
    isConfirming = true;
    Consumer<Response> onDone = _ -> isConfirming = false;
    catalogService.withCurrentCatalog(
        onDone,
        catalog ->
            catalogService.writeChanges(listConfirmations(catalog.getCredentials()), onDone));
  }

  /** Records whether the node {@code nodeId} refuses the bootstrap token. */
  public void recordBootstrapSetting(Credentials cached, int nodeId, BootstrapSetting setting) {
    if (isRecordingBootstrap
        || !directory.hasLayout()
        || listBootstrapChanges(cached, nodeId, setting).isEmpty()) {
      return;
    }
    isRecordingBootstrap = true;
    Consumer<Response> onDone = _ -> isRecordingBootstrap = false;
    catalogService.withCurrentCatalog(
        onDone,
        catalog ->
            catalogService.writeChanges(
                listBootstrapChanges(catalog.getCredentials(), nodeId, setting), onDone));
  }

  private List<CatalogChange> listBootstrapChanges(
      Credentials current, int nodeId, BootstrapSetting setting) {
    SiteLayout layout = directory.getLayout();
    boolean isDisabled =
        switch (setting) {
          case DISABLED -> true;
          case CONFIGURED -> current.isBootstrapDisabled(layout, nodeId);
          case REENABLED -> false;
        };
    if (!layout.isOpen() || isDisabled == current.hasBootstrapRecord(layout, nodeId)) {
      return List.of();
    }
    String key = Credentials.getBootstrapKey(layout.actor(), nodeId);
    return List.of(
        isDisabled ? CatalogChange.put(key, Value.from(List.of())) : CatalogChange.delete(key));
  }

  private List<CatalogChange> listConfirmations(Credentials current) {
    SiteLayout layout = directory.getLayout();
    if (layout.isRolledBack() || !layout.isOpen()) {
      return List.of();
    }
    List<CatalogChange> changes = new ArrayList<>();
    current
        .getConfirmableSuspensionKeys(layout.actor())
        .forEach(key -> changes.add(CatalogChange.delete(key)));
    Value accepted = current.findAcceptedUpdate(layout);
    if (accepted != null) {
      changes.add(CatalogChange.put(Credentials.getAcceptedKey(layout.actor()), accepted));
    }
    return changes;
  }

  private static Credential parseCredential(AdminArguments arguments) {
    arguments.checkNames(
        "name",
        "role",
        "tables",
        "fields",
        "where",
        "hidden_fields",
        "group",
        "token_hash",
        "expires_in_s");
    List<String> tables = arguments.contains("tables") ? arguments.getStrings("tables") : List.of();
    tables.forEach(table -> Limits.checkName("element of tables", table));
    Role role = Role.fromWireName(arguments.getString("role"));
    List<FieldPath> fields = getFields(arguments, role, List.of());
    AccessRules rules = AccessRules.parse(arguments.getMembers());
    if (role == Role.ADMIN && !rules.restriction().isEmpty()) {
      throw CurieException.invalidRequest("where and hidden_fields need role count, read or write");
    }
    if (rules.group() == null) {
      return new Credential(
          getName(arguments),
          role,
          tables,
          fields,
          checkHash(arguments.getString("token_hash")),
          rules);
    }
    if (arguments.contains("token_hash")) {
      throw CurieException.invalidRequest("group cannot be combined with token_hash");
    }
    return Credential.forGroup(getName(arguments), role, tables, fields, rules);
  }

  private Plan planCreation(Credentials current, AdminArguments arguments) {
    Credential credential = parseCredential(arguments);
    if (credential.rules().group() == null) {
      checkUnused(current, credential.tokenHash());
    }
    if (!current.getNamed(credential.name()).isEmpty()) {
      throw new CurieException(
          ErrorCode.PRECONDITION_FAILED, "credential " + credential.name() + " exists");
    }
    // The time distinguishes the lineages of a token that is created again after its revocation.
    List<String> lineages = List.of(credential.tokenHash() + "-" + clock.getWallMillis());
    Value definition =
        Credentials.toDefinition(
            credential, getExpiryMillis(arguments), lineages, List.of(), List.of());
    String key = Credentials.getCreationKey(credential.name());
    List<CatalogChange> changes = new ArrayList<>();
    changes.add(new CatalogChange(key, definition, Requirement.ABSENT));
    if (credential.rules().group() != null) {
      // A group's hash repeats, and a restore may have suspended it after its revocation.
      changes.addAll(listDeletions(List.of(credential), current::getSuspensionKeys));
    }
    return addApprovals(new Plan(changes, describe(credential)), List.of(credential));
  }

  /** The new token is written first, so a failure never leaves the name without a valid one. */
  private Plan planRotation(Credentials current, AdminArguments arguments) {
    arguments.checkNames("name", "fields", "token_hash", "expires_in_s", "grace_s");
    List<Credential> predecessors = getNamed(current, arguments);
    String successorHash = checkHash(arguments.getString("token_hash"));
    checkUnused(current, successorHash);
    Credential template = chooseTemplate(predecessors);
    List<Credential> unreplaced =
        predecessors.stream().filter(each -> !current.isReplaced(each.tokenHash())).toList();
    // Concurrent rotations leave several, and the successor exceeds none of them.
    List<Credential> latest = unreplaced.isEmpty() ? predecessors : unreplaced;
    List<FieldPath> commonFields = latest.getFirst().fields();
    if (!arguments.contains("fields")
        && latest.stream().anyMatch(each -> !each.fields().equals(commonFields))) {
      throw CurieException.invalidRequest(
          "the tokens named %s differ in fields, so their successor needs fields (--field)"
              .formatted(template.name()));
    }
    if (!arguments.contains("expires_in_s")
        && latest.stream()
            .anyMatch(each -> current.getExpiryMillis(each.tokenHash()) != Long.MAX_VALUE)) {
      throw CurieException.invalidRequest(
          "token %s expires, so its successor needs expires_in_s (--expires-in-days)"
              .formatted(template.name()));
    }
    var successor =
        new Credential(
            template.name(),
            template.role(),
            template.tables(),
            getFields(arguments, template.role(), commonFields),
            successorHash,
            template.rules());
    List<String> requiredHashes =
        predecessors.stream().map(Credential::tokenHash).filter(current::isVersion1).toList();
    List<CatalogChange> changes = new ArrayList<>();
    changes.add(
        CatalogChange.put(
            Credentials.getRotationKey(successor),
            Credentials.toDefinition(
                successor,
                getExpiryMillis(arguments),
                current.getLineages(successor.name()),
                requiredHashes,
                predecessors.stream().map(Credential::tokenHash).toList())));
    changes.addAll(listExpiries(current, predecessors, arguments));
    List<String> expiredKeys = new ArrayList<>();
    List<String> liveKeys = new ArrayList<>();
    for (Credential predecessor : predecessors) {
      String hash = predecessor.tokenHash();
      boolean isObsolete = hasExpired(current, hash) && !requiredHashes.contains(hash);
      (isObsolete ? expiredKeys : liveKeys).addAll(current.getKeys(hash));
    }
    // Tokens that were created concurrently share a record, which stays until all have expired.
    if (expiredKeys.stream().noneMatch(liveKeys::contains)) {
      expiredKeys.stream().sorted().map(CatalogChange::delete).forEach(changes::add);
    }
    return addApprovals(new Plan(changes, describe(successor)), List.of(successor));
  }

  /** Marks {@code predecessors} as replaced, and ends them with the grace period at the latest. */
  private List<CatalogChange> listExpiries(
      Credentials current, List<Credential> predecessors, AdminArguments arguments) {
    long graceEndMillis = getDeadlineMillis(arguments, "grace_s");
    return predecessors.stream()
        .map(Credential::tokenHash)
        .filter(hash -> !current.isReplaced(hash) || current.getExpiryMillis(hash) > graceEndMillis)
        .map(
            hash ->
                CatalogChange.put(
                    Credentials.getExpiryKey(hash, graceEndMillis),
                    Value.from(List.of(graceEndMillis))))
        .toList();
  }

  /** Returns a predecessor whose role, tables and rules all others share. */
  private static Credential chooseTemplate(List<Credential> predecessors) {
    Credential template = predecessors.getFirst();
    for (Credential other : predecessors) {
      if (other.rules().group() != null) {
        throw CurieException.invalidRequest(
            other.name() + " belongs to a group, and has no token to rotate");
      }
      if (other.role() != template.role()
          || !other.tables().equals(template.tables())
          || !other.rules().equals(template.rules())) {
        throw new CurieException(
            ErrorCode.PRECONDITION_FAILED,
            "the tokens named %s differ in role, tables, where or hidden_fields; revoke the name and create it again"
                .formatted(template.name()));
      }
    }
    return template;
  }

  private static Plan planRevocation(Credentials current, AdminArguments arguments) {
    if (arguments.contains("lineages")) {
      arguments.checkNames("lineages");
      List<String> lineages = arguments.getStrings("lineages");
      lineages.forEach(lineage -> checkHash(lineage.replaceFirst("-[0-9]{1,19}$", "")));
      return new Plan(
          listRevocations(current, lineages, current.listWithLineages(lineages)), Map.of());
    }
    arguments.checkNames("name");
    String name = getName(arguments);
    return new Plan(
        listRevocations(current, current.getLineages(name), getNamed(current, arguments)),
        Map.of("name", name));
  }

  /** The lineages end first, because a retry would not find them after the deletion. */
  private static List<CatalogChange> listRevocations(
      Credentials current, List<String> lineages, List<Credential> revoked) {
    List<CatalogChange> changes = new ArrayList<>();
    for (String lineage : lineages) {
      changes.add(CatalogChange.put(Credentials.getRevocationKey(lineage), Value.from(List.of())));
    }
    changes.addAll(listDeletions(revoked, current::getKeys));
    return changes;
  }

  /** In key order, a token's restrictions are deleted only after its credential. */
  private static List<CatalogChange> listDeletions(
      List<Credential> credentials, Function<String, List<String>> keysByHash) {
    return credentials.stream()
        .flatMap(credential -> keysByHash.apply(credential.tokenHash()).stream())
        .distinct()
        .sorted()
        .map(CatalogChange::delete)
        .toList();
  }

  private Plan planEnabling(Credentials current, AdminArguments arguments) {
    arguments.checkNames("name");
    List<Credential> named = getNamed(current, arguments);
    return addApprovals(
        new Plan(listDeletions(named, current::getSuspensionKeys), describe(named.getFirst())),
        named);
  }

  /** Exempts {@code credentials} from the suspension of all tokens in a rolled-back site. */
  private Plan addApprovals(Plan plan, List<Credential> credentials) {
    SiteLayout layout = directory.getLayout();
    if (!layout.isRolledBack()) {
      return plan;
    }
    List<CatalogChange> changes = new ArrayList<>(plan.changes());
    for (Credential credential : credentials) {
      String key = Credentials.getApprovalKey(credential.tokenHash(), layout.actor());
      changes.add(CatalogChange.put(key, Value.from(List.of(layout.actor()))));
    }
    return new Plan(changes, plan.result());
  }

  /** A restore cannot revive a token that the site holds anyway. */
  private Plan planSuspension(Credentials current, AdminArguments arguments) {
    arguments.checkNames("vector", "token_hashes", "predecessors");
    List<String> predecessors =
        arguments.contains("predecessors") ? arguments.getStrings("predecessors") : List.of();
    // A revocation or a rotation of these successors here would have affected their predecessors.
    if (predecessors.stream()
        .anyMatch(
            hash ->
                current.findValid(hash, directory.getLayout(), clock.getWallMillis()) != null
                    && !current.isReplaced(hash))) {
      return new Plan(List.of(), Map.of());
    }
    VersionVector vector = arguments.decode("vector", VersionVector::decode);
    List<Integer> actors = IntStream.range(0, vector.size()).mapToObj(vector::getActor).toList();
    Value definition = Value.from(actors);
    String backupId = Long.toHexString(Catalog.computeDigest(definition));
    List<CatalogChange> changes =
        arguments.getStrings("token_hashes").stream()
            .filter(hash -> !current.containsToken(hash))
            .map(hash -> Credentials.getSuspensionKey(checkHash(hash), backupId))
            .map(key -> CatalogChange.put(key, definition))
            .toList();
    return new Plan(changes, Map.of());
  }

  private Map<String, ?> describeAll(Credentials current) {
    List<Map<String, Object>> descriptions = new ArrayList<>();
    for (Credential credential : current.getAll()) {
      String hash = credential.tokenHash();
      Map<String, Object> description = describe(credential);
      description.put(
          "state",
          hasExpired(current, hash)
              ? "expired"
              : current.isContradictory(hash, directory.getLayout())
                  ? "contradictory"
                  : current.isSuspended(hash, directory.getLayout()) ? "suspended" : "valid");
      if (current.getExpiryMillis(hash) != Long.MAX_VALUE) {
        description.put("expires", Instant.ofEpochMilli(current.getExpiryMillis(hash)).toString());
      }
      descriptions.add(description);
    }
    return Map.of("credentials", descriptions, "digest", computeDigest(current));
  }

  /** Covers all that converged sites agree on, which excludes the tokens' states. */
  private static String computeDigest(Credentials current) {
    List<Value> definitions =
        current.getAll().stream()
            .map(
                credential ->
                    Value.from(
                        List.of(
                            describe(credential),
                            credential.tokenHash(),
                            current.getExpiryMillis(credential.tokenHash()))))
            .toList();
    return Long.toHexString(definitions.stream().mapToLong(Catalog::computeDigest).sum());
  }

  private static Map<String, Object> describe(Credential credential) {
    Map<String, Object> description = new HashMap<>(credential.rules().toMembers());
    description.put("name", credential.name());
    description.put("role", credential.role().getWireName());
    description.put("tables", credential.tables());
    if (!credential.fields().isEmpty()) {
      description.put("fields", Catalog.toDefinition(credential.fields()));
    }
    return description;
  }

  private boolean hasExpired(Credentials current, String tokenHash) {
    return clock.getWallMillis() >= current.getExpiryMillis(tokenHash);
  }

  private long getExpiryMillis(AdminArguments arguments) {
    return arguments.contains("expires_in_s")
        ? getDeadlineMillis(arguments, "expires_in_s")
        : Long.MAX_VALUE;
  }

  private long getDeadlineMillis(AdminArguments arguments, String name) {
    return clock.getWallMillis()
        + Duration.ofSeconds(arguments.getLong(name, 0, MAX_LIFETIME_SECONDS)).toMillis();
  }

  private static List<Credential> getNamed(Credentials current, AdminArguments arguments) {
    String name = getName(arguments);
    List<Credential> named = current.getNamed(name);
    if (named.isEmpty()) {
      throw new CurieException(ErrorCode.NOT_FOUND, "no credential is named " + name);
    }
    return named;
  }

  private static List<FieldPath> getFields(
      AdminArguments arguments, Role role, List<FieldPath> defaultFields) {
    if (!arguments.contains("fields")) {
      return defaultFields;
    }
    if (role != Role.COUNT) {
      throw CurieException.invalidRequest("fields needs role count; other roles read all fields");
    }
    return FieldPath.parseAll(arguments.getStrings("fields"));
  }

  private static void checkUnused(Credentials current, String hash) {
    if (current.containsToken(hash)) {
      throw new CurieException(ErrorCode.PRECONDITION_FAILED, "a credential has this token_hash");
    }
  }

  private static String checkHash(String hash) {
    if (!TOKEN_HASH.matcher(hash).matches()) {
      throw CurieException.invalidRequest("token_hash must be 64 lowercase hexadecimal digits");
    }
    return hash;
  }

  private static String getName(AdminArguments arguments) {
    String name = arguments.getString("name");
    Limits.checkName("name", name);
    return name;
  }
}
