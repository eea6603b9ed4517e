package io.curie.cli;

import io.curie.cli.api.ApiException;
import io.curie.cli.api.ApiRequest;
import io.curie.protocol.AdminOperation;
import io.curie.server.ClusterInitializer;
import io.curie.shard.catalog.Credential;
import io.curie.shard.catalog.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "Create, list, rotate and revoke access tokens.",
    subcommands = {
      TokenCommand.Create.class,
      TokenCommand.ListAll.class,
      TokenCommand.Rotate.class,
      TokenCommand.Revoke.class,
      TokenCommand.Enable.class
    })
final class TokenCommand {
  private TokenCommand() {}

  /** A command that generates a token and prints it. */
  abstract static class IssuingCommand extends SiteCommand {
    @Parameters(paramLabel = "NAME")
    private String name;

    @Option(
        names = "--field",
        paramLabel = "FIELD",
        split = ",",
        description =
            "Let a count token list all values of these fields, in groups, ranges, lists and filters.")
    private List<String> fields = new ArrayList<>();

    @Option(
        names = "--expires-in-days",
        paramLabel = "DAYS",
        description = "The new token's lifetime (default: unlimited).")
    private @Nullable Integer lifetimeDays;

    Map<String, Object> addCommonArguments(Map<String, Object> operationArguments) {
      Map<String, Object> arguments = new HashMap<>(operationArguments);
      arguments.put("name", name);

      if (!fields.isEmpty()) {
        arguments.put("fields", fields);
      }
      if (lifetimeDays != null) {
        arguments.put("expires_in_s", Duration.ofDays(lifetimeDays).toSeconds());
      }
      return arguments;
    }

    void issueToken(AdminOperation operation, Map<String, Object> operationArguments)
        throws IOException {
      String token = ClusterInitializer.generateToken();
      Map<String, Object> arguments = addCommonArguments(operationArguments);
      arguments.put("token_hash", Credential.hashToken(token));
      try {
        send(ApiRequest.administer(operation, arguments));
      } catch (ApiException e) {
        // The token may be the only valid one of its name now.
        if (e.getCode().equals("outcome_unknown")) {
          printResult(token);
        }
        throw e;
      }
      printResult(token);
    }
  }

  @Command(name = "create", description = "Print a new token. The cluster stores only its hash.")
  static final class Create extends IssuingCommand {
    @Option(
        names = "--role",
        paramLabel = "ROLE",
        required = true,
        description = "count, read, write or admin. Each includes those before it.")
    private Role role;

    @Option(
        names = "--table",
        paramLabel = "TABLE",
        split = ",",
        description = "Limit the token to these tables (default: all).")
    private List<String> tables = new ArrayList<>();

    @Option(
        names = {"-w", "--where"},
        paramLabel = "CONDITION",
        description = {
          "Limit the token to the records with these values: FIELD=STRING or FIELD:=JSON. Repeatable.",
          "Examples: -w region=north, -w 'region:={\"in\": [\"north\", \"east\"]}', and with --group, -w 'region:={\"claim\": \"regions\"}'"
        })
    private List<String> conditions = new ArrayList<>();

    @Option(
        names = "--hide",
        paramLabel = "FIELD",
        split = ",",
        description = "Keep the token from reading and writing these top-level fields.")
    private List<String> hiddenFields = new ArrayList<>();

    @Option(
        names = "--group",
        paramLabel = "GROUP",
        description =
            "Print no token, and give the permissions to the JWTs of this OpenID Connect group.")
    private @Nullable String group;

    @Override
    void run() throws IOException {
      Map<String, Object> arguments =
          new HashMap<>(Map.of("role", role.getWireName(), "tables", tables));
      if (!conditions.isEmpty()) {
        arguments.put("where", QueryCommands.FilterCommand.parseConditions("--where", conditions));
      }
      if (!hiddenFields.isEmpty()) {
        arguments.put("hidden_fields", hiddenFields);
      }
      if (group == null) {
        issueToken(AdminOperation.CREDENTIAL_CREATE, arguments);
      } else {
        arguments.put("group", group);
        printResponse(
            ApiRequest.administer(AdminOperation.CREDENTIAL_CREATE, addCommonArguments(arguments)));
      }
    }
  }

  @Command(
      name = "rotate",
      description = "Print a new token for NAME, and let its old ones expire.")
  static final class Rotate extends IssuingCommand {
    @Option(
        names = "--grace-hours",
        paramLabel = "HOURS",
        description = "How long the old tokens stay valid (default: ${DEFAULT-VALUE}).")
    private int graceHours = 24;

    @Override
    void run() throws IOException {
      issueToken(
          AdminOperation.CREDENTIAL_ROTATE,
          Map.of("grace_s", Duration.ofHours(graceHours).toSeconds()));
    }
  }

  @Command(name = "enable", description = "Enable the tokens of NAME that a restore suspended.")
  static final class Enable extends SiteCommand {
    @Parameters(paramLabel = "NAME")
    private String name;

    @Override
    void run() throws IOException {
      send(ApiRequest.administer(AdminOperation.CREDENTIAL_ENABLE, Map.of("name", name)));
    }
  }

  @Command(name = "list", description = "Print the tokens' names and permissions as JSON Lines.")
  static final class ListAll extends SiteCommand {
    @Override
    void run() throws IOException {
      send(ApiRequest.administer(AdminOperation.CREDENTIAL_LIST, Map.of()))
          .path("credentials")
          .forEach(this::printResult);
    }
  }

  @Command(name = "revoke", description = "Revoke all tokens of NAME in all sites.")
  static final class Revoke extends SiteCommand {
    @Parameters(paramLabel = "NAME")
    private String name;

    @Override
    void run() throws IOException {
      send(ApiRequest.administer(AdminOperation.CREDENTIAL_REVOKE, Map.of("name", name)));
    }
  }
}
