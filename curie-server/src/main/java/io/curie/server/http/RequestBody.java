package io.curie.server.http;

import io.curie.protocol.ErrorCode;
import io.curie.protocol.Limits;
import io.curie.protocol.Response.Failure;
import io.curie.runtime.memory.MemoryPool;
import io.curie.server.api.ConnectionLimits;
import io.curie.server.api.Gateway;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects a request's content within the shard's memory limit, or discards it once refused. */
final class RequestBody {
  private static final byte[] EMPTY = {};
  private static final Failure TOO_LARGE =
      new Failure(ErrorCode.TOO_LARGE, "body has more than " + Limits.MAX_BODY_BYTES + " bytes");

  private final MemoryPool.Account memory;
  private byte[] bytes = EMPTY;
  private int length;
  private @Nullable Failure refusal;

  RequestBody(ConnectionLimits limits, long declaredLength) {
    memory = limits.openInputAccount();
    refusal = declaredLength > Limits.MAX_BODY_BYTES ? TOO_LARGE : null;
  }

  void append(ByteBuf content) {
    int addedLength = content.readableBytes();
    if (refusal != null) {
      return;
    }
    if (addedLength > Limits.MAX_BODY_BYTES - length) {
      refuse(TOO_LARGE);
    } else if (!memory.tryAdd(addedLength)) {
      refuse(Gateway.OVERLOADED);
    } else {
      int offset = length;
      length += addedLength;
      if (length > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.clamp(2L * bytes.length, length, Limits.MAX_BODY_BYTES));
      }
      content.readBytes(bytes, offset, addedLength);
    }
  }

  void refuse(Failure failure) {
    refusal = failure;
    release();
  }

  @Nullable Failure getRefusal() {
    return refusal;
  }

  ByteBuffer getContent() {
    return ByteBuffer.wrap(bytes, 0, length);
  }

  void release() {
    memory.release(length);
    bytes = EMPTY;
    length = 0;
  }
}
