package io.curie.control.api;

import io.curie.crdt.VersionVector;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.Value;
import java.util.Map;

/**
 * The result of {@code site.get_epochs}: how far a site and all others that are not retired have
 * exchanged their epochs.
 *
 * @param admitted this site's last epoch
 * @param acknowledged what every site has reported as admitted; empty if a link is not live
 * @param reported the other sites' own epochs that precede those reports
 */
public record SiteEpochs(
    VersionVector admitted, VersionVector acknowledged, VersionVector reported) {
  private static final String MEMBER = "epochs";

  public static SiteEpochs fromValue(Value result) {
    return new AdminArguments(result).decode(MEMBER, SiteEpochs::decode);
  }

  public Value toValue() {
    return Value.from(Map.of(MEMBER, AdminArguments.encode(this::encode)));
  }

  private void encode(ByteWriter writer) {
    admitted.encode(writer);
    acknowledged.encode(writer);
    reported.encode(writer);
  }

  private static SiteEpochs decode(ByteReader reader) {
    return new SiteEpochs(
        VersionVector.decode(reader), VersionVector.decode(reader), VersionVector.decode(reader));
  }
}
