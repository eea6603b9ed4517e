package io.curie.partition.state;

import java.util.ArrayDeque;
import java.util.Deque;

/** Keeps the small commands that were decoded for their loads until they are applied. */
final class DecodedCommands {
  /** A decoded command takes several times its encoding, in each of a shard's partitions. */
  static final int MAX_COMMAND_BYTES = 1 << 10;

  private static final int MAX_COMMAND_COUNT = 8;

  private record Decoded(byte[] bytes, Command command) {}

  private final Deque<Decoded> commands = new ArrayDeque<>();

  /** Decodes {@code bytes} for a later {@link #takeCommand}. */
  Command decodeAhead(byte[] bytes) {
    Command command = Command.fromBytes(bytes);
    if (bytes.length <= MAX_COMMAND_BYTES) {
      if (commands.size() == MAX_COMMAND_COUNT) {
        commands.remove();
      }
      commands.add(new Decoded(bytes, command));
    }
    return command;
  }

  /** Returns the command of {@code bytes}, and drops the earlier ones, which were truncated. */
  Command takeCommand(byte[] bytes) {
    if (!hasCommand(bytes)) {
      return Command.fromBytes(bytes);
    }
    while (!isSameArray(commands.element().bytes(), bytes)) {
      commands.remove();
    }
    return commands.remove().command();
  }

  private boolean hasCommand(byte[] bytes) {
    for (Decoded decoded : commands) {
      if (isSameArray(decoded.bytes(), bytes)) {
        return true;
      }
    }
    return false;
  }

  @SuppressWarnings("ReferenceEquality") // A log entry keeps its array.
  private static boolean isSameArray(byte[] first, byte[] second) {
    return first == second;
  }
}
