package io.curie.server.peer;

import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.FormatVersion;
import io.curie.protocol.MalformedDataException;
import io.curie.runtime.Address;
import io.curie.runtime.AddressCodec;
import io.curie.runtime.ClusterConfig;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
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
  private static final int MAX_VERSION = FormatVersion.CURRENT;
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
  record Acceptance(Hello hello, int version, byte[] challenge, byte[] expectedProof) {
    void checkProof(byte[] proof) throws RefusedException {
      checkMac(expectedProof, proof);
    }
  }

  /** The dialer's view of an authentic challenge. */
  record Answer(int version, long acceptorProcessId, byte[] proof) {}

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

  /** Per site, the lowest version that its nodes may have. */
  private final AtomicIntegerArray minVersions;

  Handshake(ClusterConfig cluster) {
    this.cluster = cluster;
    minVersions = new AtomicIntegerArray(cluster.sites().size());
    constants =
        "partition_count=%d shard_count=%d sites=%s,"
            .formatted(
                cluster.partitionCount(),
                cluster.shardCount(),
                String.join(",", cluster.sites().stream().map(ClusterConfig.Site::name).toList()));
  }

  void raiseMinVersion(int site, int version) {
    minVersions.accumulateAndGet(site, version, Math::max);
  }

  private int getMinVersion(int site) {
    return Math.max(FormatVersion.OLDEST_PEER, minVersions.get(site));
  }

  /** Refuses {@code version} for {@code peer} if all nodes of its site have had a later one. */
  void checkVersion(Address peer, int version) throws RefusedException {
    if (version < getMinVersion(peer.site())) {
      throw refuseVersion(getMinVersion(peer.site()));
    }
  }

  private static RefusedException refuseVersion(int minVersion) {
    return new RefusedException(VERSION_REFUSAL + minVersion + " to " + MAX_VERSION);
  }

  byte[] createHello(Hello hello) {
    var writer = new ByteWriter().writeInt(MAGIC);
    writer.writeVarInt(getMinVersion(hello.destination().site())).writeVarInt(MAX_VERSION);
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
    int lowestVersion = Math.max(FormatVersion.OLDEST_PEER, reader.readVarInt());
    int version = Math.min(MAX_VERSION, reader.readVarInt());
    if (version < lowestVersion) {
      throw refuseVersion(FormatVersion.OLDEST_PEER);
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
    checkVersion(hello.source(), version);
    byte[] secret = cluster.secrets().current();
    var writer =
        new ByteWriter().writeVarInt(version).writeLong(processId).writeRaw(generateNonce());
    byte[] challenge =
        writer.writeRaw(computeMac(secret, 'A', helloBytes, writer.toByteArray())).toByteArray();
    return new Acceptance(
        hello, version, challenge, computeMac(secret, 'D', helloBytes, challenge));
  }

  /** Authenticates the acceptor. */
  Answer answerChallenge(byte[] helloBytes, byte[] challenge) throws RefusedException {
    var reader = new ByteReader(challenge);
    int version = reader.readVarInt();
    if (version == REFUSAL) {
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
    return new Answer(version, acceptorProcessId, computeMac(secret, 'D', helloBytes, challenge));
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
