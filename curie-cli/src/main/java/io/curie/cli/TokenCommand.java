package io.curie.cli;

import io.curie.cli.api.ApiRequest;
import io.curie.server.ClusterInitializer;
import io.curie.shard.catalog.Credential;
import io.curie.shard.catalog.Role;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "Create, list and revoke access tokens.",
    subcommands = {
      TokenCommand.Create.class,
      TokenCommand.ListAll.class,
      TokenCommand.Revoke.class
    })
final class TokenCommand {
  private TokenCommand() {}

  @Command(name = "create", description = "Print a new token. The cluster stores only its hash.")
  static final class Create extends SiteCommand {
    @Parameters(paramLabel = "NAME")
    private String name;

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

    @Override
    void run() throws IOException {
      String token = ClusterInitializer.generateToken();
      Map<String, Object> arguments =
          Map.of(
              "name",
              name,
              "role",
              role.name().toLowerCase(Locale.ROOT),
              "tables",
              tables,
              "token_hash",
              Credential.hashToken(token));
      send(ApiRequest.administer("credential.create", arguments));
      printResult(token);
    }
  }

  @Command(name = "list", description = "Print the tokens' names and permissions as JSON Lines.")
  static final class ListAll extends SiteCommand {
    @Override
    void run() throws IOException {
      send(ApiRequest.administer("credential.list", Map.of()))
          .path("credentials")
          .forEach(this::printResult);
    }
  }

  @Command(name = "revoke", description = "Revoke a token in all sites.")
  static final class Revoke extends SiteCommand {
    @Parameters(paramLabel = "NAME")
    private String name;

    @Override
    void run() throws IOException {
      send(ApiRequest.administer("credential.revoke", Map.of("name", name)));
    }
  }
}
