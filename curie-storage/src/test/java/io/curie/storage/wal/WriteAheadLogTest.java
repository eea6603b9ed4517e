package io.curie.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

final class WriteAheadLogTest {
  private static final int LOG_FILE_BYTES = 8 * Disk.BLOCK_BYTES;

  private final Queue<Runnable> completions = new ArrayDeque<>();
  private final Random random = new Random(1);
  private final List<Integer> replayed = new ArrayList<>();
  private MemoryDisk disk = new MemoryDisk(completions::add);
  private WriteAheadLog log;

  static IntStream listSeeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsSyncedRecordsAcrossCrashesAndRecycling(int seed) {
    random.setSeed(seed);
    List<Long> endPositions = new ArrayList<>(List.of(0L));
    int checkpointCount = 0;
    recover(0);
    for (int step = 0; step < 2_000; step++) {
      int action = random.nextInt(20);
      if (action < 8) {
        int paddingBytes = random.nextInt(random.nextInt(30) == 0 ? 3 * LOG_FILE_BYTES : 700);
        endPositions.add(append(endPositions.size() - 1, paddingBytes));
      } else if (action < 18) {
        log.flush();
        runCompletions(1);
      } else if (action == 18 && log.getDurablePosition() > 0) {
        // The checkpoint may be ahead of the log, even in the middle of a later frame.
        checkpointCount = endPositions.size() - 1;
        log.truncate(endPositions.getLast());
      } else {
        int syncedCount = endPositions.indexOf(log.getDurablePosition());
        disk.crash(random);
        assertThat(recover(endPositions.get(checkpointCount))).isTrue();
        int recordCount = checkpointCount + replayed.size();
        assertThat(recordCount).isGreaterThanOrEqualTo(syncedCount);
        assertThat(replayed).isEqualTo(listRange(checkpointCount, recordCount));
        endPositions.subList(recordCount + 1, endPositions.size()).clear();
        assertThat(log.getEndPosition()).isEqualTo(endPositions.getLast());
      }
    }
  }

  @Test
  void reportsEveryCorruptByte() {
    recover(0);
    int frameBytes = Frame.HEADER_BYTES + (int) appendAndSync(0);
    for (int value = 1; value < 4; value++) {
      appendAndSync(value);
    }
    MemoryDisk original = disk;
    String name =
        disk.listFiles().stream().filter(file -> disk.readFile(file)[7] != 0).findAny().get();
    for (int offset = 0; offset < LOG_FILE_BYTES; offset++) {
      disk = original.copy();
      disk.corrupt(name, offset);
      boolean isInFrame = offset % Disk.BLOCK_BYTES < frameBytes;
      int intactCount = isInFrame ? Math.min(4, offset / Disk.BLOCK_BYTES) : 4;
      assertThat(recover(0)).as("offset=%d", offset).isEqualTo(intactCount == 4);
      assertThat(replayed).isEqualTo(listRange(0, intactCount));
    }
  }

  @Test
  void replaysOnlyPrefixOfRandomlyDamagedLog() {
    recover(0);
    IntStream.range(0, 40).forEach(this::appendAndSync);
    MemoryDisk original = disk;
    for (int trial = 0; trial < 500; trial++) {
      disk = original.copy();
      List<String> names = disk.listFiles();
      for (int count = random.nextInt(200); count > 0; count--) {
        disk.corrupt(names.get(random.nextInt(names.size())), random.nextInt(LOG_FILE_BYTES));
      }
      recover(0);
      assertThat(replayed).isEqualTo(listRange(0, replayed.size()));
    }
  }

  @Test
  void reportsGapUntilCheckpointPassesIt() {
    recover(0);
    IntStream.range(0, 200).forEach(value -> log.truncate(appendAndSync(value)));
    assertThat(disk.listFiles()).hasSizeLessThanOrEqualTo(3);
    assertThat(recover(0)).as("store older than the log").isFalse();
    long checkpointPosition = log.getEndPosition();
    appendAndSync(200);
    assertThat(recover(0)).isFalse();
    assertThat(recover(checkpointPosition)).isTrue();
    assertThat(replayed).containsExactly(200);
  }

  @ParameterizedTest
  @EnumSource
  void reportsShortenedLogUntilCheckpointPassesIt(MemoryDisk.Damage kind) {
    for (int recordCount = 2; recordCount < 20; recordCount++) {
      disk = new MemoryDisk(completions::add);
      recover(0);
      IntStream.range(0, recordCount).forEach(this::appendAndSync);
      disk.crash(random);
      disk.damage(kind, random);

      assertThat(recover(0)).as("recordCount=%d", recordCount).isFalse();
      disk.crash(random);
      assertThat(recover(0)).as("after a crash before the first write").isFalse();
      long checkpointPosition = log.getEndPosition();
      appendAndSync(recordCount);
      assertThat(recover(0)).as("after the first write").isFalse();
      assertThat(recover(checkpointPosition)).isTrue();
      assertThat(replayed).containsExactly(recordCount);
    }
  }

  @ParameterizedTest
  @EnumSource
  void noticesDamageAfterAPowerLossThatLostTheEndMark(MemoryDisk.Damage kind) {
    for (int recordCount = 2; recordCount < 60; recordCount++) {
      disk = new MemoryDisk(completions::add);
      recover(0);
      IntStream.range(2, recordCount).forEach(value -> log.truncate(appendAndSync(value)));
      long checkpointPosition = log.getEndPosition();
      IntStream.range(0, 2).forEach(this::appendAndSync);
      disk.crash(random);
      // Before format version 3, only the first frame of a log file synced the mark.
      if (recordCount % (LOG_FILE_BYTES / Disk.BLOCK_BYTES) != 1) {
        disk.resetEndMark(new EndMark(0, 0, disk.readEndMark().logFileId(), false));
      }
      disk.damage(kind, random);

      for (int startCount = 0; startCount < 2; startCount++) {
        assertThat(recover(checkpointPosition) && !log.hasUncertainTail())
            .as("recordCount=%d startCount=%d", recordCount, startCount)
            .isFalse();
        runCompletions(100);
        disk.crash(random);
      }
    }
  }

  @Test
  void tornWriteOfOldAndNewBlocksLeavesACertainTail() {
    int blockCount = 3;
    for (int recordCount : new int[] {2, 42}) {
      disk = new MemoryDisk(completions::add);
      recover(0);
      IntStream.range(0, recordCount).forEach(value -> log.truncate(appendAndSync(value)));
      long checkpointPosition = log.getEndPosition();
      MemoryDisk oldDisk = disk.copy();
      append(0, (blockCount - 1) * Disk.BLOCK_BYTES);
      log.flush();
      runCompletions(100);
      String name = HexFormat.of().toHexDigits(disk.readEndMark().logFileId()) + ".wal";
      byte[] newContent = disk.readFile(name);

      for (int writtenMask = 0; writtenMask < (1 << blockCount) - 1; writtenMask++) {
        byte[] content = oldDisk.readFile(name);
        int frameOffset =
            Arrays.mismatch(content, newContent) / Disk.BLOCK_BYTES * Disk.BLOCK_BYTES;
        for (int index = 0; index < blockCount; index++) {
          int offset = frameOffset + index * Disk.BLOCK_BYTES;
          if ((writtenMask >> index & 1) != 0) {
            System.arraycopy(newContent, offset, content, offset, Disk.BLOCK_BYTES);
          }
        }
        disk = oldDisk.copy();
        disk.putFile(name, content);
        disk.resetEndMark(disk.readEndMark().toInexact());
        assertThat(recover(checkpointPosition)).isTrue();
        assertThat(log.hasUncertainTail()).as("writtenMask=%d", writtenMask).isFalse();
        assertThat(replayed).isEmpty();
      }
    }
  }

  @Test
  void garbledWriteLeavesACertainTail() {
    recover(0);
    for (int round = 0; round < 50; round++) {
      appendAndSync(0);
      append(1, 2 * Disk.BLOCK_BYTES);
      log.flush();
      disk.crash(random);

      assertThat(recover(0)).isTrue();
      assertThat(log.hasUncertainTail()).as("round=%d", round).isFalse();
    }
  }

  @Test
  void replacesLogFilesOfAnIdleLog() {
    recover(0);
    long checkpointPosition = appendAndSync(0);
    log.truncate(checkpointPosition);
    List<String> oldFiles = disk.listFiles();

    log.startReplacingLogFiles();
    runCompletions(100);
    assertThat(log.finishReplacingLogFiles()).isFalse();
    runCompletions(100);

    assertThat(log.finishReplacingLogFiles()).isTrue();
    assertThat(disk.listFiles()).doesNotContainAnyElementsOf(oldFiles);
    disk.crash(random);
    assertThat(recover(checkpointPosition)).isTrue();
  }

  @Test
  void replaysNothingOntoRolledBackStore() {
    recover(0);
    long oldCheckpointPosition = appendAndSync(0);
    log.truncate(appendAndSync(1));
    appendAndSync(2);
    for (int startCount = 0; startCount < 2; startCount++) {
      assertThat(recover(oldCheckpointPosition)).isFalse();
      assertThat(replayed).isEmpty();
    }
  }

  @Test
  void reportsMissingLogOfCheckpointedStore() {
    assertThat(recover(100)).isFalse();
  }

  @Test
  void reportsFullDiskWhilePrewrittenSpaceRemains() {
    recover(0);
    appendAndSync(0);
    disk.setFull(true);
    log.tick();
    assertThat(log.hasSpace()).isFalse();
    assertThat(appendAndSync(1)).isEqualTo(log.getDurablePosition());

    IntStream.range(2, 30).forEach(this::appendAndSync);
    assertThat(log.getDurablePosition()).isLessThan(log.getEndPosition());
    disk.setFull(false);
    log.tick();
    runCompletions(100);
    assertThat(log.hasSpace()).isTrue();
    assertThat(recover(0)).isTrue();
    assertThat(replayed).isEqualTo(listRange(0, 30));
  }

  @Test
  void keepsFreeLogFilesForOneCheckpointInterval() {
    recover(0);
    List<List<String>> filesByInterval = new ArrayList<>();
    for (int interval = 0; interval < 5; interval++) {
      for (int value = 0; value < 20 * LOG_FILE_BYTES / Disk.BLOCK_BYTES; value++) {
        append(value, Disk.BLOCK_BYTES - Frame.HEADER_BYTES - 32);
        log.flush();
        runCompletions(100);
      }
      log.truncate(log.getEndPosition());
      filesByInterval.add(disk.listFiles());
    }
    assertThat(filesByInterval.get(4)).isEqualTo(filesByInterval.get(2)).hasSizeGreaterThan(20);

    for (int interval = 0; interval < 50; interval++) {
      int fileCount = disk.listFiles().size();
      log.truncate(appendAndSync(0));
      runCompletions(100);
      // The limit drops one free log file, and has no room for one that this interval filled.
      assertThat(disk.listFiles()).hasSizeBetween(fileCount - 2, fileCount);
    }
    assertThat(disk.listFiles()).hasSizeLessThanOrEqualTo(10);
  }

  @Test
  void replacesUsedAndRecycledLogFiles() {
    recover(0);
    IntStream.range(0, 40).forEach(this::appendAndSync);
    log.truncate(appendAndSync(40));
    List<String> oldFiles = disk.listFiles();
    assertThat(oldFiles).hasSizeGreaterThan(3);

    log.startReplacingLogFiles();
    assertThat(log.hasLeftObsoleteLogFiles()).isFalse();
    runCompletions(100);
    assertThat(log.hasLeftObsoleteLogFiles()).isTrue();
    long checkpointPosition = appendAndSync(41);
    log.truncate(checkpointPosition);
    assertThat(log.finishReplacingLogFiles()).isFalse();
    appendAndSync(42);

    assertThat(log.finishReplacingLogFiles()).isTrue();
    assertThat(disk.listFiles()).doesNotContainAnyElementsOf(oldFiles);
    assertThat(recover(checkpointPosition)).isTrue();
    assertThat(replayed).containsExactly(42);
  }

  private boolean recover(long checkpointPosition) {
    completions.clear();
    replayed.clear();
    log = new WriteAheadLog(disk, LOG_FILE_BYTES, random);
    return log.recover(
        checkpointPosition,
        reader -> {
          replayed.add(reader.readInt());
          reader.readBytes();
        });
  }

  private long append(int value, int paddingBytes) {
    byte[] padding = new byte[paddingBytes];
    random.nextBytes(padding);
    return log.append(writer -> writer.writeInt(value).writeBytes(padding));
  }

  private long appendAndSync(int value) {
    long position = append(value, 30);
    log.flush();
    runCompletions(100);
    return position;
  }

  private void runCompletions(int maxCount) {
    for (int count = 0; count < maxCount && !completions.isEmpty(); count++) {
      completions.remove().run();
    }
  }

  private static List<Integer> listRange(int from, int toExclusive) {
    return IntStream.range(from, toExclusive).boxed().toList();
  }
}
