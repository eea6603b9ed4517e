package io.curie.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.curie.server.ServerCommand;
import java.io.File;
import java.util.Arrays;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;

/**
 * An installed node takes its class path from the server's manifest, but the installed libraries
 * are those of this module. Maven resolves their versions separately, and the JVM skips a missing
 * JAR.
 */
final class ServerClassPathTest {
  @Test
  void verifyManifestNamesOnlyInstalledLibraries() throws Exception {
    var serverJar =
        new File(ServerCommand.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    assumeTrue(serverJar.isFile(), "the server's JAR exists from the package phase on");
    List<String> installedNames =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(path -> new File(path).getName())
            .toList();
    try (var jar = new JarFile(serverJar)) {
      String classPath = jar.getManifest().getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
      assertEquals(
          List.of(),
          Arrays.stream(classPath.split(" "))
              .filter(name -> !installedNames.contains(name))
              .toList(),
          "fix the versions of these libraries in the root's dependencyManagement");
    }
  }
}
