package io.curie.server.peer;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.MalformedDataException;
import io.curie.runtime.Address;
import io.curie.runtime.AddressCodec;
import io.curie.runtime.ClusterConfig;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Negotiates the wire version and proves that both ends know the cluster secret. It runs inside TLS
 * when TLS is configured. Each step is one frame:
 *
 * <pre>
 * dialer:   hello     = magic minVersion maxVersion source destination isBulk endpoint processId
 *                       constants nonce
 * acceptor: challenge = version processId nonce HMAC(secret, 'A' hello version processId nonce)
 *           refusal   = 0 reason
 * dialer:   proof     = HMAC(secret, 'D' hello challenge)
 * </pre>
 */
final class Handshake {
  static final int MAX_FRAME_BYTES = 8192;

  private static final int MAGIC = 0x43555250;
  private static final int MIN_VERSION = 5;
  private static final int MAX_VERSION = 5;
  private static final int REFUSAL = 0;

  /** Every release starts its refusal of a wire version with this text. */
  private static final String VERSION_REFUSAL = "the acceptor supports only wire versions ";

  private static final int NONCE_BYTES = 16;
  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();

  /**
   * One end of a connection, {@code source}, as it presents itself to the other.
   *
   * @param endpoint its own peer listener
   * @param processId a random number that each start of a node draws
   */
  record Hello(
      Address source, Address destination, boolean isBulk, String endpoint, long processId) {}

  /** The acceptor's view of a valid hello, which is unauthenticated until the proof matches. */
  record Acceptance(Hello hello, byte[] challenge, byte[] expectedProof) {
    void checkProof(byte[] proof) throws RefusedException {
      checkMac(expectedProof, proof);
    }
  }

  /** The dialer's view of an authentic challenge. */
  record Answer(long acceptorProcessId, byte[] proof) {}

  /** The two ends must not talk. The message is safe to log and to send. */
  static final class RefusedException extends Exception {
    private static final long serialVersionUID = 1;

    RefusedException(String reason) {
      super(reason);
    }

    boolean isVersionMismatch() {
      return String.valueOf(getMessage()).startsWith(VERSION_REFUSAL);
    }

    byte[] toRefusal() {
      return new ByteWriter()
          .writeVarInt(REFUSAL)
          .writeString(String.valueOf(getMessage()))
          .toByteArray();
    }
  }

  private final ClusterConfig cluster;
  private final String constants;

  Handshake(ClusterConfig cluster) {
    this.cluster = cluster;
    constants =
        "partition_count=%d shard_count=%d sites=%s,"
            .formatted(
                cluster.partitionCount(),
                cluster.shardCount(),
                String.join(",", cluster.sites().stream().map(ClusterConfig.Site::name).toList()));
  }

  byte[] createHello(Hello hello) {
    var writer = new ByteWriter().writeInt(MAGIC).writeVarInt(MIN_VERSION).writeVarInt(MAX_VERSION);
    AddressCodec.encode(hello.source(), writer);
    AddressCodec.encode(hello.destination(), writer);
    writer.writeBoolean(hello.isBulk()).writeString(hello.endpoint());
    writer.writeLong(hello.processId()).writeString(constants);
    return writer.writeRaw(generateNonce()).toByteArray();
  }

  /** Checks a hello that arrived at node {@code node} of {@code site}. */
  Acceptance acceptHello(byte[] helloBytes, int site, int node, long processId)
      throws RefusedException {
    var reader = new ByteReader(helloBytes);
    if (reader.readInt() != MAGIC) {
      throw new MalformedDataException("hello has an unknown magic number");
    }
    int lowestVersion = Math.max(MIN_VERSION, reader.readVarInt());
    int version = Math.min(MAX_VERSION, reader.readVarInt());
    if (version < lowestVersion) {
      throw new RefusedException(VERSION_REFUSAL + MIN_VERSION + " to " + MAX_VERSION);
    }
    var hello =
        new Hello(
            AddressCodec.decode(reader),
            AddressCodec.decode(reader),
            reader.readBoolean(),
            reader.readString(),
            reader.readLong());
    // While a site is being added, one list of sites extends the other.
    String dialerConstants = reader.readString();
    if (!dialerConstants.startsWith(constants) && !constants.startsWith(dialerConstants)) {
      throw new RefusedException("the cluster settings differ; the acceptor has " + constants);
    }
    Address destination = hello.destination();
    if (destination.site() != site || destination.node() != node || !isInCluster(destination)) {
      throw new RefusedException(
          "the acceptor is node %d of site %d, not %s".formatted(node, site, destination));
    }
    if (!isInCluster(hello.source())) {
      throw new RefusedException(
          "cluster.sites of node %d of site %d lacks %s".formatted(node, site, hello.source()));
    }
    byte[] secret = cluster.secrets().current();
    var writer =
        new ByteWriter().writeVarInt(version).writeLong(processId).writeRaw(generateNonce());
    byte[] challenge =
        writer.writeRaw(computeMac(secret, 'A', helloBytes, writer.toByteArray())).toByteArray();
    return new Acceptance(hello, challenge, computeMac(secret, 'D', helloBytes, challenge));
  }

  /** Authenticates the acceptor. */
  Answer answerChallenge(byte[] helloBytes, byte[] challenge) throws RefusedException {
    var reader = new ByteReader(challenge);
    if (reader.readVarInt() == REFUSAL) {
      throw new RefusedException(reader.readString());
    }
    long acceptorProcessId = reader.readLong();
    reader.skip(NONCE_BYTES);
    byte[] signedPart = new ByteReader(challenge).readRaw(reader.position());
    byte[] mac = reader.readRaw(reader.remaining());
    // The acceptor's secret applies, which during a rotation may be this node's alternate.
    byte[] secret = cluster.secrets().getAlternate();
    if (secret == null
        || !MessageDigest.isEqual(computeMac(secret, 'A', helloBytes, signedPart), mac)) {
      secret = cluster.secrets().current();
      checkMac(computeMac(secret, 'A', helloBytes, signedPart), mac);
    }
    return new Answer(acceptorProcessId, computeMac(secret, 'D', helloBytes, challenge));
  }

  private boolean isInCluster(Address address) {
    return address.site() < cluster.sites().size() && address.shard() < cluster.shardCount();
  }

  private static byte[] computeMac(byte[] secret, char role, byte[] hello, byte[] reply) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(secret, MAC_ALGORITHM));
      return mac.doFinal(
          new ByteWriter()
              .writeInt(MAGIC)
              .writeByte(role)
              .writeBytes(hello)
              .writeBytes(reply)
              .toByteArray());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + MAC_ALGORITHM, e);
    }
  }

  private static void checkMac(byte[] expected, byte[] actual) throws RefusedException {
    if (!MessageDigest.isEqual(expected, actual)) {
      throw new RefusedException("cluster.secret differs, so the peer belongs to another cluster");
    }
  }

  private static byte[] generateNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    return nonce;
  }
}
