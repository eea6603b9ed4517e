package io.curie.cli;

import io.curie.cli.api.ClusterFile;
import io.curie.server.KeyRotation;
import io.curie.server.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "rotate",
    description = "Replace the cluster secret or the certificate authority, in three stages.")
final class RotateCommand extends DirectoryCommand {
  private enum Key {
    SECRET,
    AUTHORITY
  }

  @Parameters(index = "0", paramLabel = "KEY", description = "secret or authority.")
  private Key key;

  @Parameters(index = "1", paramLabel = "STAGE", description = "add, then switch, then finish.")
  private KeyRotation.Stage stage;

  @Override
  void run() throws IOException {
    var rotation =
        new KeyRotation(directory, ClusterFile.read(directory).listConfigFiles(directory));
    if (key == Key.SECRET) {
      rotation.rotateSecret(stage);
      printRemark("Copy each node's curie.yaml to it, and restart the nodes one at a time.");
      for (Path file : rotation.configFiles()) {
        if (NodeConfig.read(file).adminTokenSha256() != null) {
          printRemark(
              "These files enable the bootstrap token. If you have disabled it on the nodes, first remove admin_token_sha256 here too.");
          break;
        }
      }
    } else {
      rotation.rotateAuthority(stage);
      printRemark("Copy each node's .pem files to it, and ca.pem to all clients.");
    }
  }
}
