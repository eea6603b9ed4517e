package io.curie.server;

import static io.curie.server.TestSupport.waitUntil;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/**
 * Keeps a node's data and temporary files on a tmpfs in a private mount namespace, and fills it.
 */
@EnabledOnOs(OS.LINUX)
final class FullDiskTest extends ChildNodeFixture {
  private static final String RECORD_PATH = TABLE_PATH + "/records/case";
  private static final String UPDATE = "{\"set\": {\"status\": \"open\"}}";

  /** Holds the namespace while the node is down. It ends with its standard input. */
  private Process namespace;

  @Override
  void prepareDisk() throws IOException {
    Files.createDirectories(getDataDirectory());
    String script = "mount -t tmpfs -o size=400m tmpfs \"$0\" && echo mounted && exec cat";
    namespace =
        new ProcessBuilder("unshare", "--mount", "sh", "-c", script, getDataDirectory().toString())
            .start();
    assumeTrue("mounted".equals(namespace.inputReader().readLine()), "mounting needs root");
  }

  @Override
  List<String> getCommandPrefix() {
    return List.of(
        "nsenter",
        "--mount",
        "--target=" + namespace.pid(),
        "env",
        "JAVA_TOOL_OPTIONS=-Djava.io.tmpdir=" + getDataDirectory());
  }

  @AfterEach
  void closeNamespace() {
    namespace.destroyForcibly();
  }

  @Test
  void nodeStartsOnAFullDiskAndAcceptsWritesWhenSpaceReturns() throws Exception {
    waitUntil("the record is written", () -> send("PATCH", RECORD_PATH, UPDATE) == 200);
    waitUntil("the reserve exists", this::hasReserve);
    killNode();
    fillDisk();
    // The two other nodes are no longer a majority by themselves.
    stopPeer();

    startNode();
    waitUntil("the record is read", () -> send("GET", RECORD_PATH, "") == 200);
    waitUntil("a write is refused", () -> send("PATCH", RECORD_PATH, UPDATE) == 507);

    killNode();
    fillDisk();
    startNode();
    waitUntil("the node waits", () -> Files.readString(getLogFile()).contains("the disk is full"));

    Files.delete(resolve("filler"));
    waitUntil("a write succeeds", () -> send("PATCH", RECORD_PATH, UPDATE) == 200);
    waitUntil("the reserve exists again", this::hasReserve);
  }

  /** An upgrade replaces the identity file, as does a start without one. */
  @Test
  void nodeWritesItsIdentityOnAFullDisk() throws Exception {
    waitUntil("the record is written", () -> send("PATCH", RECORD_PATH, UPDATE) == 200);
    waitUntil("the reserve exists", this::hasReserve);
    killNode();
    Files.delete(resolve("identity"));
    fillDisk();

    startNode();

    waitUntil("the record is read", () -> send("GET", RECORD_PATH, "") == 200);
  }

  private boolean hasReserve() {
    return resolve(DiskReserve.FILE_NAME).toFile().length() == DiskReserve.RESERVE_BYTES;
  }

  private void fillDisk() {
    assertThatIOException()
        .isThrownBy(
            () -> {
              try (OutputStream filler = Files.newOutputStream(resolve("filler"), CREATE, APPEND)) {
                byte[] block = new byte[1 << 20];
                for (int count = 0; count <= 400; count++) {
                  filler.write(block);
                }
              }
            })
        .withMessageContaining("No space");
  }

  private Path resolve(String name) {
    return Path.of("/proc/" + namespace.pid() + "/root" + getDataDirectory(), name);
  }
}
