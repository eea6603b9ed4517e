package io.curie.shard.replica;

import io.curie.control.api.CoordinatorTermMark;
import io.curie.crdt.Restriction;
import io.curie.crdt.VersionVector;
import io.curie.partition.stream.BranchTip;
import io.curie.partition.stream.BranchTipCodec;
import io.curie.protocol.ByteReader;
import io.curie.protocol.ByteWriter;
import io.curie.protocol.CurieException;
import java.lang.ref.WeakReference;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Issues and verifies the opaque versions and cursors that clients hold. Not thread-safe.
 *
 * <pre>
 * token   = FORMAT payload mac     mac: 12 bytes of HMAC-SHA-256(scope, FORMAT, payload)
 * version = token with the payload int64(sum of the epochs) [list(ObservedTip)] VersionVector [varint(partition) BranchTip mark*]
 * mark    = varint(index in the vector) varint(distance from its epoch) int32(term id)
 * </pre>
 *
 * <p>The sum makes one site's versions order by their bytes, which clients rely on.
 */
public final class Tokens {
  private static final int FORMAT = 1;
  private static final int MAC_BYTES = 12;
  private static final String ALGORITHM = "HmacSHA256";
  private static final byte[] VERSION_SCOPE = {};

  /** Marks the versions that have inherited tips, so that release 0.2.0 does not misread them. */
  private static final byte[] INHERITING_VERSION_SCOPE = {(byte) 0xFE};

  private static final int VERSION_CACHE_SIZE = 1024;

  /** The scope of a query has its conditions, which a long {@code in} list makes this large. */
  private static final int MIN_CACHED_SCOPE_BYTES = 4096;

  /** A query's cursor has two scopes. */
  private static final int CACHED_SCOPE_COUNT = 4;

  /** {@code state} has consumed {@code scope}, and is only ever cloned. */
  private record CachedScope(byte[] scope, Mac state) {}

  private record CachedVersion(Version version, byte[] token) {}

  private final Mac mac;
  private final @Nullable Tokens alternate;
  private final @Nullable CursorCipher cipher;

  /** Direct-mapped by partition. All reads between two writes share a version. */
  private final @Nullable CachedVersion[] versionCache;

  /** Weak, because a scope can have megabytes, and only consecutive pages share it. */
  private final Deque<WeakReference<CachedScope>> cachedScopes = new ArrayDeque<>(0);

  public Tokens(byte[] clusterSecret) {
    this(clusterSecret, null);
  }

  /** Signs with {@code clusterSecret}, and also accepts tokens of {@code alternateSecret}. */
  public Tokens(byte[] clusterSecret, byte @Nullable [] alternateSecret) {
    alternate = alternateSecret == null ? null : new Tokens(alternateSecret);
    cipher = null;
    versionCache = new CachedVersion[VERSION_CACHE_SIZE];
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(clusterSecret, ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot initialize " + ALGORITHM, e);
    }
  }

  private Tokens(Tokens shared, Restriction restriction) {
    mac = shared.mac;
    versionCache = new CachedVersion[1];
    alternate = shared.alternate == null ? null : new Tokens(shared.alternate, restriction);
    // No scope has a negative length, so no token contains a part of this key.
    var label = new ByteWriter().writeInt(-1);
    restriction.encode(label);
    cipher = new CursorCipher(mac.doFinal(label.toByteArray()));
  }

  /** Returns the issuer of the cursors of {@code restriction}, which may name other records. */
  public Tokens withEncryption(Restriction restriction) {
    return new Tokens(this, restriction);
  }

  /** Returns a token that {@link #verify} accepts only with the same {@code scope}. */
  public byte[] sign(byte[] scope, ByteWriter payload) {
    if (cipher != null) {
      return cipher.encrypt(scope, payload.toByteArray());
    }
    var token = new ByteWriter(payload.size() + 1 + MAC_BYTES).writeByte(FORMAT);
    token.writeRaw(payload.array(), 0, payload.size());
    return token.writeRaw(computeMac(scope, token.array(), token.size())).toByteArray();
  }

  /**
   * Returns the payload of {@code token}.
   *
   * @throws CurieException with {@code errorMessage} unless it was signed for {@code scope}
   */
  public ByteReader verify(byte[] scope, byte[] token, String errorMessage) {
    ByteReader payload = findPayload(scope, token);
    if (payload == null) {
      throw CurieException.invalidRequest(errorMessage);
    }
    return payload;
  }

  /** Like {@link #verify}, but returns null instead of throwing. */
  public @Nullable ByteReader findPayload(byte[] scope, byte[] token) {
    if (cipher != null) {
      ByteReader payload = cipher.decrypt(scope, token);
      return payload != null || alternate == null ? payload : alternate.findPayload(scope, token);
    }
    int signedLength = token.length - MAC_BYTES;
    if (signedLength < 1
        || token[0] != FORMAT
        || !MessageDigest.isEqual(
            computeMac(scope, token, signedLength),
            Arrays.copyOfRange(token, signedLength, token.length))) {
      return alternate == null ? null : alternate.findPayload(scope, token);
    }
    return new ByteReader(token, 1, signedLength - 1);
  }

  /** Returns the token of {@code version}, which the caller must not modify. */
  public byte[] signVersion(Version version) {
    int slot = version.partition() & (versionCache.length - 1);
    CachedVersion cached = versionCache[slot];
    if (cached == null || !cached.version().equals(version)) {
      var payload = new ByteWriter().writeLong(version.epochs().getSum());
      boolean isInheriting = !version.inheritedTips().isEmpty();
      if (isInheriting) {
        payload.writeList(version.inheritedTips(), VersionObservedTipCodec::encode);
      }
      version.epochs().encode(payload);
      if (version.tip() != null) {
        BranchTipCodec.encode(version.tip(), payload.writeVarInt(version.partition()));
      }
      int index = 0;
      for (CoordinatorTermMark mark : version.termMarks()) {
        while (version.epochs().getActor(index) != mark.actor()) {
          index++;
        }
        payload
            .writeVarInt(index)
            .writeVarLong(version.epochs().getCounter(index) - mark.epoch())
            .writeInt(mark.termId());
      }
      byte[] scope = isInheriting ? INHERITING_VERSION_SCOPE : VERSION_SCOPE;
      cached = new CachedVersion(version, sign(scope, payload));
      versionCache[slot] = cached;
    }
    return cached.token();
  }

  public Version verifyVersion(byte[] version) {
    ByteReader payload = findPayload(VERSION_SCOPE, version);
    boolean isInheriting = payload == null;
    if (payload == null) {
      payload =
          verify(
              INHERITING_VERSION_SCOPE,
              version,
              "version is malformed or belongs to another cluster");
    }
    payload.skip(Long.BYTES);
    List<Version.ObservedTip> inheritedTips =
        isInheriting ? payload.readList(VersionObservedTipCodec::decode) : List.of();
    VersionVector epochs = VersionVector.decode(payload);
    if (!payload.hasRemaining()) {
      return new Version(epochs, 0, null, List.of(), inheritedTips);
    }
    int partition = payload.readVarInt();
    BranchTip tip = BranchTipCodec.decode(payload);
    List<CoordinatorTermMark> marks = new ArrayList<>();
    while (payload.hasRemaining()) {
      int index = payload.readVarInt();
      marks.add(
          new CoordinatorTermMark(
              epochs.getActor(index),
              epochs.getCounter(index) - payload.readVarLong(),
              payload.readInt()));
    }
    return new Version(epochs, partition, tip, marks, inheritedTips);
  }

  /** Returns the MAC of the first {@code length} of {@code bytes}. */
  public byte[] computeMac(byte[] scope, byte[] bytes, int length) {
    Mac state = scope.length < MIN_CACHED_SCOPE_BYTES ? addScope(mac, scope) : restoreState(scope);
    state.update(bytes, 0, length);
    return Arrays.copyOf(state.doFinal(), MAC_BYTES);
  }

  private static Mac addScope(Mac state, byte[] scope) {
    state.update(new ByteWriter(Integer.BYTES).writeInt(scope.length).array());
    state.update(scope);
    return state;
  }

  /** Returns a new MAC that has consumed {@code scope}. */
  private Mac restoreState(byte[] scope) {
    for (WeakReference<CachedScope> reference : cachedScopes) {
      CachedScope cached = reference.get();
      if (cached != null && Arrays.equals(cached.scope(), scope)) {
        return cloneMac(cached.state());
      }
    }
    if (cachedScopes.size() == CACHED_SCOPE_COUNT) {
      cachedScopes.removeLast();
    }
    Mac state = addScope(cloneMac(mac), scope);
    cachedScopes.addFirst(new WeakReference<>(new CachedScope(scope.clone(), state)));
    return cloneMac(state);
  }

  private static Mac cloneMac(Mac state) {
    try {
      return (Mac) state.clone();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("cannot clone " + ALGORITHM, e);
    }
  }
}
