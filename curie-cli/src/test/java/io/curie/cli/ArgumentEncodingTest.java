package io.curie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class ArgumentEncodingTest {
  @Test
  void undecodableArgumentIsRefused() {
    CommandResult.execute("get cases M\uFFFDller").assertFailure(2, "argument 3 is not valid");
  }

  /** Runs the script in the layout of a release. */
  @Test
  void scriptDecodesArgumentsWithoutInstalledLocale(@TempDir Path directory) throws Exception {
    Path binDirectory = Files.createDirectory(directory.resolve("bin"));
    for (String name : List.of("curie", "find-jdk.sh")) {
      Files.copy(Path.of("..", "bin", name), binDirectory.resolve(name));
    }
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Splitter.on(File.pathSeparator)
                .splitToStream(System.getProperty("java.class.path"))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    Path jar = Files.createDirectory(directory.resolve("lib")).resolve("curie-cli.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
    var builder =
        new ProcessBuilder("bash", "-c", "LC_ALL=xx_XX.UTF-8 bash bin/curie $'M\\xc3\\xbcller'")
            .directory(directory.toFile())
            .redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));

    assertThat(new String(builder.start().getInputStream().readAllBytes(), UTF_8))
        .contains("'Müller'");
  }
}
