package io.curie.shard.admin;

import io.curie.protocol.CurieException;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.Limits;
import io.curie.protocol.Requirement;
import io.curie.protocol.Response;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.Value;
import io.curie.shard.catalog.Catalog;
import io.curie.shard.catalog.Credential;
import io.curie.shard.catalog.Role;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * The administrative operations on credentials. Each throws {@link CurieException} for invalid
 * arguments, before it starts anything.
 */
public final class CredentialService {
  private static final Pattern TOKEN_HASH = Pattern.compile("[0-9a-f]{64}");

  private final CatalogService catalogService;

  public CredentialService(CatalogService catalogService) {
    this.catalogService = catalogService;
  }

  /** Takes {@code name}, {@code role}, {@code token_hash} and optionally {@code tables}. */
  public void createCredential(Value arguments, Consumer<Response> callback) {
    checkMemberNames(arguments, List.of("name", "role", "tables", "token_hash"));
    Value tables = arguments.asMap().getOrDefault("tables", Value.from(List.of()));
    var credential =
        new Credential(
            getName(arguments),
            Role.fromWireName(getString(arguments, "role")),
            Catalog.toStrings(tables.asList()),
            getString(arguments, "token_hash"));
    credential.tables().forEach(table -> Limits.checkName("element of tables", table));
    if (!TOKEN_HASH.matcher(credential.tokenHash()).matches()) {
      throw CurieException.invalidRequest("token_hash must be 64 lowercase hexadecimal digits");
    }
    catalogService.putDefinition(
        Catalog.getCredentialKey(credential.name()),
        Catalog.toDefinition(credential),
        Requirement.ABSENT,
        response ->
            callback.accept(
                switch (response) {
                  case Failure failure when failure.code() == ErrorCode.PRECONDITION_FAILED ->
                      new Failure(failure.code(), "credential " + credential.name() + " exists");
                  case Failure failure -> failure;
                  default -> new Response.Admin(describe(credential));
                }));
  }

  public void listCredentials(Consumer<Response> callback) {
    catalogService.withCurrentCatalog(
        callback,
        catalog -> {
          List<Value> credentials =
              catalog.getCredentials().stream().map(CredentialService::describe).toList();
          callback.accept(new Response.Admin(Value.from(Map.of("credentials", credentials))));
        });
  }

  /** Takes {@code name}. */
  public void revokeCredential(Value arguments, Consumer<Response> callback) {
    checkMemberNames(arguments, List.of("name"));
    String name = getName(arguments);
    catalogService.withCurrentCatalog(
        callback,
        catalog -> {
          Credential credential =
              catalog.getCredentials().stream()
                  .filter(candidate -> candidate.name().equals(name))
                  .findFirst()
                  .orElseThrow(
                      () ->
                          new CurieException(
                              ErrorCode.NOT_FOUND, "no credential is named " + name));
          catalogService.deleteDefinition(
              Catalog.getCredentialKey(name),
              response ->
                  callback.accept(
                      response instanceof Failure
                          ? response
                          : new Response.Admin(describe(credential))));
        });
  }

  private static Value describe(Credential credential) {
    return Value.from(
        Map.of(
            "name", credential.name(),
            "role", credential.role().getWireName(),
            "tables", credential.tables()));
  }

  private static void checkMemberNames(Value arguments, List<String> names) {
    if (!names.containsAll(arguments.asMap().keySet())) {
      throw CurieException.invalidRequest("arguments have a member other than " + names);
    }
  }

  private static String getName(Value arguments) {
    String name = getString(arguments, "name");
    Limits.checkName("name", name);
    return name;
  }

  private static String getString(Value arguments, String name) {
    if (arguments.asMap().get(name) instanceof Value.StringValue(String value)) {
      return value;
    }
    throw CurieException.invalidRequest(name + " must be a string");
  }
}
