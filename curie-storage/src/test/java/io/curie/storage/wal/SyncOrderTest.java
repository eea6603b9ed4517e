package io.curie.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class SyncOrderTest {
  private final BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();

  @Test
  void writeSyncsItsFrameAndThenItsEndMark(@TempDir Path directory) throws Exception {
    Path eventFile = directory.resolve("events.jfr");
    try (var disk = new FileDisk(directory, 0, completions::add);
        var recording = new Recording()) {
      disk.createFile("a.wal", 8192, _ -> {});
      completions.take().run();
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      disk.write("a.wal", 0, new byte[512], 512, EndMark.ZERO, recording::stop);
      completions.take().run();
      recording.dump(eventFile);
    }

    assertThat(
            RecordingFile.readAllEvents(eventFile).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> Path.of(event.getString("path")).getFileName().toString()))
        .satisfiesExactly(
            name -> assertThat(name).isEqualTo("a.wal"),
            name -> assertThat(name).matches("end[01]"));
  }
}
