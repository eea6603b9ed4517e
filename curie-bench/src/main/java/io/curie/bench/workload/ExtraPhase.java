package io.curie.bench.workload;

import java.util.OptionalInt;
import picocli.CommandLine;

/**
 * A measured phase after the steady one.
 *
 * @param rate operations per second
 * @param durationSeconds empty for the duration of the steady phase
 */
record ExtraPhase(long rate, OptionalInt durationSeconds) {
  /** Parses {@code RATE} or {@code RATE:SECONDS}. */
  static final class Converter implements CommandLine.ITypeConverter<ExtraPhase> {
    @Override
    public ExtraPhase convert(String text) {
      String[] parts = text.split(":", 2);
      try {
        return new ExtraPhase(
            Long.parseLong(parts[0]),
            parts.length == 1 ? OptionalInt.empty() : OptionalInt.of(Integer.parseInt(parts[1])));
      } catch (NumberFormatException _) {
        throw new CommandLine.TypeConversionException("'" + text + "' is not N or N:SECONDS");
      }
    }
  }
}
