package io.curie.simulator;

import io.curie.simulator.SimulatedNode.ShardDisk;
import io.curie.storage.MemoryStorage;
import io.curie.storage.Store;
import io.curie.storage.StoreCursor;
import io.curie.storage.StoreTable;
import io.curie.storage.wal.EndMark;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/** The encoding of disks and stores in {@code src/test/fixtures}. */
final class DiskImages {
  private DiskImages() {}

  static void readDisk(DataInputStream input, ShardDisk disk) throws IOException {
    for (int fileCount = input.readInt(); fileCount > 0; fileCount--) {
      disk.log().putFile(input.readUTF(), readBytes(input));
    }
    disk.log().resetEndMark(EndMark.ZERO);
    readRows(input, disk.storage());
  }

  static void readRows(DataInputStream input, MemoryStorage storage) throws IOException {
    try (Store store = storage.openStore(Runnable::run)) {
      while (input.readBoolean()) {
        store.put(StoreTable.valueOf(input.readUTF()), readBytes(input), readBytes(input));
      }
      store.checkpoint(() -> {});
    }
  }

  private static byte[] readBytes(DataInputStream input) throws IOException {
    return input.readNBytes(input.readInt());
  }

  static void writeDisk(DataOutputStream output, ShardDisk disk) throws IOException {
    output.writeInt(disk.log().listFiles().size());
    for (String fileName : disk.log().listFiles()) {
      output.writeUTF(fileName);
      writeBytes(output, disk.log().readFile(fileName));
    }
    try (Store store = disk.storage().openStore(Runnable::run)) {
      writeRows(output, store);
    }
  }

  private static void writeRows(DataOutputStream output, Store store) throws IOException {
    for (StoreTable table : StoreTable.values()) {
      try (StoreCursor rows = store.openCursor(table, new byte[0], null, false)) {
        while (rows.next()) {
          output.writeBoolean(true);
          output.writeUTF(table.name());
          writeBytes(output, rows.getKey());
          writeBytes(output, rows.getValue());
        }
      }
    }
    output.writeBoolean(false);
  }

  private static void writeBytes(DataOutputStream output, byte[] bytes) throws IOException {
    output.writeInt(bytes.length);
    output.write(bytes);
  }
}
