package io.curie.server;

import io.curie.runtime.ClusterSecrets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Replaces the cluster secret or the certificate authority in the files that {@link
 * ClusterInitializer} wrote. Nodes at adjacent stages accept each other, so each stage can be
 * deployed node by node. A stage may be repeated, and one that is out of order is refused.
 */
public record KeyRotation(Path directory, List<Path> configFiles) {
  /** The stages in order. */
  public enum Stage {
    /** A new key is accepted besides the old one. */
    ADD,
    /** The new key is used, and the old one is still accepted. */
    SWITCH,
    /** The old key is refused. */
    FINISH
  }

  public void rotateSecret(Stage stage) throws IOException {
    // The first file is also written first, so an interrupted stage resumes with the same secret.
    ClusterSecrets secrets =
        advanceSecrets(NodeConfig.read(configFiles.getFirst()).cluster().secrets(), stage);
    for (Path file : configFiles) {
      NodeConfig config = NodeConfig.read(file);
      config.withCluster(config.cluster().withSecrets(secrets)).write(file);
    }
  }

  private static ClusterSecrets advanceSecrets(ClusterSecrets secrets, Stage stage) {
    byte[] next = secrets.next();
    checkOrder(stage, next != null, secrets.previous() != null);
    return switch (stage) {
      case ADD ->
          new ClusterSecrets(
              secrets.current(),
              next == null ? ClusterInitializer.generateSecret() : next,
              null,
              secrets.founding());
      case SWITCH ->
          next == null
              ? secrets
              : new ClusterSecrets(next, null, secrets.current(), secrets.founding());
      case FINISH -> new ClusterSecrets(secrets.current(), null, null, secrets.founding());
    };
  }

  public void rotateAuthority(Stage stage) throws IOException {
    CertificateAuthority authority = CertificateAuthority.load(directory);
    checkOrder(stage, authority.hasSuccessor(), authority.hasPredecessor());
    switch (stage) {
      case ADD -> authority.addSuccessor();
      case SWITCH -> authority.switchToSuccessor();
      case FINISH -> authority.removePredecessor();
    }
    authority = CertificateAuthority.load(directory);
    for (Path file : configFiles) {
      if (stage == Stage.SWITCH) {
        authority.reissueCertificate(PrivateFiles.getDirectory(file));
      } else {
        authority.copyTrustedCertificates(PrivateFiles.getDirectory(file));
      }
    }
  }

  private static void checkOrder(Stage stage, boolean hasNextKey, boolean hasPreviousKey) {
    boolean isAllowed =
        switch (stage) {
          case ADD -> !hasPreviousKey;
          case SWITCH -> hasNextKey || hasPreviousKey;
          case FINISH -> !hasNextKey;
        };
    if (!isAllowed) {
      throw new IllegalArgumentException(
          "the next stage is " + (hasNextKey ? "switch" : hasPreviousKey ? "finish" : "add"));
    }
  }
}
