package io.curie.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

final class WriteDigestsTest {
  @Test
  void digestsEqualThoseThatFormatVersion2Stored() {
    var update =
        new Request.UpdateRecord(
            "cases", "case", Update.builder().set("status", "open").overwrite(true).build(), null);
    var delete = new Request.DeleteRecord("cases", "other", null, null);
    var bulk = new Request.Bulk("cases", List.of(update, delete), IdempotencyKey.of("key"));

    assertThat(HexFormat.of().formatHex(update.computeDigest()))
        .isEqualTo("8d8dbd8d755d12f603a39895d952e4da");
    assertThat(HexFormat.of().formatHex(bulk.computeDigest()))
        .isEqualTo("f10b213cc16411d437e1b7e94d06b323");
  }
}
