package io.curie.cli.transfer;

import io.curie.protocol.RecordImport;
import java.nio.charset.Charset;

/** How to interpret and write an input file. A checkpoint is valid only for equal options. */
public record ImportOptions(
    String table,
    Format format,
    Charset encoding,
    ColumnOptions columns,
    WritePolicy policy,
    boolean isDryRun) {
  public ImportOptions {
    if (columns.keyPrefix() != null) {
      policy = new WritePolicy(RecordImport.Mode.CREATE, null);
    }
  }
}
