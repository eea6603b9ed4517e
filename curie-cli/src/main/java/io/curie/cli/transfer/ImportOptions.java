package io.curie.cli.transfer;

import java.nio.charset.Charset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to interpret an input file. A checkpoint is valid only for equal options.
 *
 * @param keyName the column or member that holds the key, if it was given
 * @param typeDeclarations each of the form {@code NAME=TYPE}
 * @param overwrite whether a row replaces differing fields of an existing record
 */
public record ImportOptions(
    String table,
    Format format,
    Charset encoding,
    @Nullable String keyName,
    List<String> typeDeclarations,
    boolean overwrite,
    boolean isDryRun) {

  Map<String, ColumnType> parseTypes() {
    Map<String, ColumnType> types = new LinkedHashMap<>();
    for (String declaration : typeDeclarations) {
      String[] parts = declaration.split("=", 2);
      ColumnType type = parts.length < 2 ? null : ColumnType.find(parts[1]);
      if (type == null) {
        throw new IllegalArgumentException(
            "--type is %s, but must be NAME=TYPE with one of the types %s"
                .formatted(declaration, ColumnType.NAMES));
      }
      if (types.put(parts[0], type) != null) {
        throw new IllegalArgumentException("--type declares " + parts[0] + " twice");
      }
    }
    return types;
  }
}
