package io.curie.cli;

import io.curie.cli.api.ClusterFile;
import io.curie.client.TrustedCertificates;
import io.curie.server.ClusterInitializer;
import io.curie.server.NodeConfig;
import io.curie.server.oidc.ProviderSettings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "provider",
    description =
        "Make all nodes of a cluster's directory accept the JWTs of an OpenID Connect provider.")
final class ProviderCommand extends DirectoryCommand {
  @Parameters(
      paramLabel = "ISSUER",
      description = "The provider's issuer URL, or none to accept no JWTs.")
  private String issuer;

  @Option(
      names = "--audience",
      paramLabel = "NAME",
      description = "What the aud claim must contain. Required with an issuer.")
  private String audience = "";

  @Option(
      names = "--user-claim",
      paramLabel = "CLAIM",
      description = "Names the user in the audit log (default: ${DEFAULT-VALUE}).")
  private String userClaim = ProviderSettings.DEFAULT_USER_CLAIM;

  @Option(
      names = "--groups-claim",
      paramLabel = "CLAIM",
      description = "Lists the user's groups (default: ${DEFAULT-VALUE}).")
  private String groupsClaim = ProviderSettings.DEFAULT_GROUPS_CLAIM;

  @Option(
      names = "--provider-ca-file",
      paramLabel = "FILE",
      description = "The authority of the provider's certificate (default: those of the JDK).")
  private @Nullable Path caFile;

  @Override
  void run() throws IOException {
    URI url = issuer.equals("none") ? null : parseIssuer();
    for (Path file : ClusterFile.read(directory).listConfigFiles(directory)) {
      ProviderSettings settings =
          url == null
              ? null
              : new ProviderSettings(url, audience, userClaim, groupsClaim, copyAuthority(file));
      NodeConfig.read(file).withOidc(settings).write(file);
    }
    printRemark(
        "Copy each node's curie.yaml"
            + (caFile == null ? "" : " and provider-ca.pem")
            + " to it, and restart the nodes one at a time.");
  }

  private URI parseIssuer() {
    if (audience.isEmpty() || userClaim.isEmpty() || groupsClaim.isEmpty()) {
      throw new IllegalArgumentException(
          "--audience is required, and no claim's name may be empty");
    }
    try {
      return ProviderSettings.parseUrl(issuer);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("ISSUER: " + e.getMessage(), e);
    }
  }

  private @Nullable Path copyAuthority(Path configFile) throws IOException {
    if (caFile == null) {
      return null;
    }
    var _ = TrustedCertificates.read(caFile);
    return ClusterInitializer.copyProviderCertificate(caFile, configFile);
  }
}
