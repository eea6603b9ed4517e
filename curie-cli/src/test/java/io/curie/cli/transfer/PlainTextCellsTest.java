package io.curie.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Text in an ordinary CSV file that resembles the syntax of an export. */
final class PlainTextCellsTest {
  @Test
  void titleWithASpaceAfterItsColonDeclaresNoType() throws IOException {
    assertThat(readRows("key,Phone: Number,Age:Number\nk,+4420,7"))
        .singleElement()
        .asString()
        .contains(":\"+4420\"", ":7");
  }

  @Test
  void onlyExportsAndRejectedRowsLoseTheApostropheBeforeAFormula() throws IOException {
    assertThat(readRows("key,phone\nk,'+44 1").getFirst()).contains(":\"'+44 1\"");
    assertThat(readRows("key,phone,_extra\nk,'+44 1,").getFirst()).contains(":\"+44 1\"");
    assertThat(readRows("_error,key,phone\n,k,''+44 1").getFirst()).contains(":\"'+44 1\"");
  }

  private static List<String> readRows(String text) throws IOException {
    return RowReaderTest.readRows(Format.CSV, text.getBytes(UTF_8));
  }
}
