package io.curie.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file by which an operator states that a running node's disk was not restored from a copy. It
 * is no request, because the site may lack the majority that authorizes one.
 */
final class DiskConfirmation {
  private static final Logger LOG = LoggerFactory.getLogger(DiskConfirmation.class);

  private final Path file;

  DiskConfirmation(Path dataDirectory) {
    file = dataDirectory.resolve("disk-not-restored");
  }

  /** Deletes a file from before this start, which may be part of a restored image. */
  void discardFile() throws IOException {
    if (Files.deleteIfExists(file)) {
      LOG.warn("ignoring {}, because it counts only if it is created while the node runs", file);
    }
  }

  /** Confirms the replicas of {@code hosts} if the file exists, and deletes it. */
  void pollFile(List<ShardHost> hosts) {
    if (!Files.exists(file)) {
      return;
    }
    for (int shard = 0; shard < hosts.size(); shard++) {
      if (hosts.get(shard).confirmDisk()) {
        LOG.warn("the operator has confirmed that the disk of shard {} was not restored", shard);
      } else {
        LOG.error(
            "shard {} stays unconfirmed, because its log may have lost its end or it serves a salvage",
            shard);
      }
    }
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOG.error("cannot delete {}: {}", file, e.toString());
    }
  }
}
