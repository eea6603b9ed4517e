package io.curie.protocol;

import io.curie.protocol.Request.Admin;
import io.curie.protocol.Request.After;
import io.curie.protocol.Request.Bulk;
import io.curie.protocol.Request.Count;
import io.curie.protocol.Request.DeleteRecord;
import io.curie.protocol.Request.DropIndex;
import io.curie.protocol.Request.EraseRecord;
import io.curie.protocol.Request.Get;
import io.curie.protocol.Request.GetIndex;
import io.curie.protocol.Request.GetTable;
import io.curie.protocol.Request.GetTopology;
import io.curie.protocol.Request.ListConflicts;
import io.curie.protocol.Request.ListIndexes;
import io.curie.protocol.Request.ListTables;
import io.curie.protocol.Request.MultiGet;
import io.curie.protocol.Request.PutIndex;
import io.curie.protocol.Request.PutTable;
import io.curie.protocol.Request.Query;
import io.curie.protocol.Request.ReadChanges;
import io.curie.protocol.Request.Scan;
import io.curie.protocol.Request.UpdateRecord;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The binary form of a {@link Request}: a tag, then the record's components in order. A write's
 * idempotency key comes last, after the bytes that its digest covers.
 */
final class RequestCodec {
  private static final int BULK_TAG = 4;
  private static final int AFTER_TAG = 21;
  private static final int DIGEST_BYTES = 16;
  private static final TaggedCodec<Request> CODEC = new TaggedCodec<>("request");

  // The flags of a delete.
  private static final int CONTEXT_FLAG = 1;
  private static final int OVERWRITE_FLAG = 2;
  private static final int REQUIREMENT_SHIFT = 2;
  private static final List<Requirement> REQUIREMENTS = List.of(Requirement.values());

  // The flags of a conflict list.
  private static final int CURSOR_FLAG = 1;
  private static final int FIELD_FLAG = 2;

  static {
    registerWrites();
    registerRecordReads();
    registerIndexReads();
    registerCatalogRequests();
    registerSiteRequests();
  }

  private RequestCodec() {}

  static void write(Request request, ByteWriter writer) {
    CODEC.write(request, writer);
    if (request instanceof Request.Write write) {
      writeIdempotencyKey(write.idempotencyKey(), writer);
    }
  }

  static Request read(ByteReader reader) {
    return CODEC.read(reader.readByte(), reader);
  }

  static byte[] computeDigest(Request.Write write) {
    var writer = new ByteWriter(256);
    CODEC.write(write, writer);
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(writer.array(), 0, writer.size());
      return Arrays.copyOf(digest.digest(), DIGEST_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM provides SHA-256", e);
    }
  }

  private static void registerWrites() {
    CODEC.register(
        1,
        UpdateRecord.class,
        (request, out) -> {
          out.writeString(request.table()).writeString(request.key());
          request.update().encode(out);
        },
        in ->
            new UpdateRecord(
                Utf8.readString(in),
                Utf8.readString(in),
                Update.decode(in),
                readIdempotencyKey(in)));
    CODEC.register(2, DeleteRecord.class, RequestCodec::writeDelete, RequestCodec::readDelete);
    CODEC.register(
        3,
        EraseRecord.class,
        (request, out) -> out.writeString(request.table()).writeString(request.key()),
        in -> new EraseRecord(Utf8.readString(in), Utf8.readString(in), readIdempotencyKey(in)));
    CODEC.register(
        BULK_TAG,
        Bulk.class,
        (request, out) ->
            out.writeString(request.table()).writeList(request.operations(), RequestCodec::write),
        in ->
            new Bulk(
                Utf8.readString(in),
                in.readList(RequestCodec::readBulkOperation),
                readIdempotencyKey(in)));
  }

  private static void writeDelete(DeleteRecord request, ByteWriter writer) {
    byte[] context = request.context();
    writer.writeString(request.table()).writeString(request.key());
    writer.writeByte(
        (context != null ? CONTEXT_FLAG : 0)
            | (request.overwrite() ? OVERWRITE_FLAG : 0)
            | (REQUIREMENTS.indexOf(request.require()) << REQUIREMENT_SHIFT));
    if (context != null) {
      writer.writeBytes(context);
    }
  }

  private static DeleteRecord readDelete(ByteReader reader) {
    String table = Utf8.readString(reader);
    String key = Utf8.readString(reader);
    int flags = reader.readByte();
    if (flags >>> REQUIREMENT_SHIFT >= REQUIREMENTS.size()) {
      throw new MalformedDataException("delete has an unknown flag");
    }
    return new DeleteRecord(
        table,
        key,
        (flags & CONTEXT_FLAG) != 0 ? reader.readBytes() : null,
        REQUIREMENTS.get(flags >>> REQUIREMENT_SHIFT),
        (flags & OVERWRITE_FLAG) != 0,
        readIdempotencyKey(reader));
  }

  private static void registerRecordReads() {
    CODEC.register(
        5,
        Get.class,
        (request, out) -> {
          out.writeString(request.table()).writeString(request.key());
          Codecs.writeProjection(request.fields(), out);
        },
        in -> new Get(Utf8.readString(in), Utf8.readString(in), Codecs.readProjection(in)));
    CODEC.register(
        6,
        MultiGet.class,
        (request, out) -> {
          out.writeString(request.table()).writeList(request.keys(), Codecs::writeString);
          Codecs.writeProjection(request.fields(), out);
        },
        in ->
            new MultiGet(
                Utf8.readString(in), in.readList(Utf8::readString), Codecs.readProjection(in)));
    CODEC.register(
        7,
        Scan.class,
        (request, out) -> {
          out.writeString(request.table()).writeVarInt(request.limit());
          Codecs.writeNullableBytes(request.cursor(), out);
          Codecs.writeProjection(request.fields(), out);
          request.segment().encode(out);
        },
        in ->
            new Scan(
                Utf8.readString(in),
                in.readVarInt(),
                Codecs.readNullableBytes(in),
                Codecs.readProjection(in),
                ScanSegment.decode(in)));
    CODEC.register(
        8, ListConflicts.class, RequestCodec::writeListConflicts, RequestCodec::readListConflicts);
    CODEC.register(
        9,
        ReadChanges.class,
        (request, out) -> {
          out.writeString(request.table()).writeVarInt(request.limit());
          Codecs.writeNullableBytes(request.cursor(), out);
          out.writeVarLong(request.waitMillis());
        },
        in ->
            new ReadChanges(
                Utf8.readString(in),
                in.readVarInt(),
                Codecs.readNullableBytes(in),
                in.readVarLong()));
  }

  private static void writeListConflicts(ListConflicts request, ByteWriter writer) {
    byte[] cursor = request.cursor();
    FieldPath field = request.field();
    writer.writeString(request.table()).writeVarInt(request.limit());
    writer.writeByte((cursor != null ? CURSOR_FLAG : 0) | (field != null ? FIELD_FLAG : 0));
    if (cursor != null) {
      writer.writeBytes(cursor);
    }
    if (field != null) {
      field.encode(writer);
    }
  }

  private static ListConflicts readListConflicts(ByteReader reader) {
    String table = Utf8.readString(reader);
    int limit = reader.readVarInt();
    int flags = reader.readByte();
    if (flags > (CURSOR_FLAG | FIELD_FLAG)) {
      throw new MalformedDataException("conflict list has an unknown flag");
    }
    return new ListConflicts(
        table,
        limit,
        (flags & CURSOR_FLAG) != 0 ? reader.readBytes() : null,
        (flags & FIELD_FLAG) != 0 ? FieldPath.decode(reader) : null);
  }

  private static void registerIndexReads() {
    CODEC.register(
        10,
        Query.class,
        (request, out) -> {
          out.writeString(request.table()).writeString(request.index());
          request.where().encode(out);
          Codecs.writeEnum(request.order(), out);
          out.writeVarInt(request.limit());
          Codecs.writeNullableBytes(request.cursor(), out);
          Codecs.writeProjection(request.fields(), out);
        },
        in ->
            new Query(
                Utf8.readString(in),
                Utf8.readString(in),
                Where.decode(in),
                Codecs.readEnum(Order.values(), in),
                in.readVarInt(),
                Codecs.readNullableBytes(in),
                Codecs.readProjection(in)));
    CODEC.register(11, Count.class, RequestCodec::writeCount, RequestCodec::readCount);
  }

  private static void writeCount(Count request, ByteWriter writer) {
    writer.writeString(request.table()).writeString(request.index());
    request.where().encode(writer);
    List<Grouping> groupings = request.groupings();
    if (groupings.isEmpty()) {
      writer.writeByte(0);
    } else if (groupings.size() == 1 && groupings.get(0).bucket() == null) {
      groupings.get(0).field().encode(writer.writeByte(1));
    } else {
      writer.writeByte(2).writeList(groupings, Grouping::encode);
    }
  }

  private static Count readCount(ByteReader reader) {
    String table = Utf8.readString(reader);
    String index = Utf8.readString(reader);
    Where where = Where.decode(reader);
    return switch (reader.readByte()) {
      case 0 -> new Count(table, index, where, null);
      case 1 -> new Count(table, index, where, FieldPath.decode(reader));
      case 2 -> new Count(table, index, reader.readList(Grouping::decode), where);
      default -> throw new MalformedDataException("groupings have an unknown tag");
    };
  }

  private static void registerCatalogRequests() {
    CODEC.register(
        12,
        PutTable.class,
        (request, out) ->
            out.writeString(request.table())
                .writeNullable(
                    request.requireContext(), (flag, writer) -> writer.writeBoolean(flag)),
        in -> new PutTable(Utf8.readString(in), in.readNullable(ByteReader::readBoolean)));
    CODEC.register(
        13,
        GetTable.class,
        (request, out) -> out.writeString(request.table()),
        in -> new GetTable(Utf8.readString(in)));
    CODEC.register(14, ListTables.class, (request, out) -> {}, in -> new ListTables());
    CODEC.register(
        15,
        PutIndex.class,
        (request, out) -> {
          out.writeString(request.table()).writeString(request.index());
          Codecs.writePaths(request.fields(), out);
        },
        in -> new PutIndex(Utf8.readString(in), Utf8.readString(in), Codecs.readPaths(in)));
    CODEC.register(
        16,
        GetIndex.class,
        (request, out) -> out.writeString(request.table()).writeString(request.index()),
        in -> new GetIndex(Utf8.readString(in), Utf8.readString(in)));
    CODEC.register(
        17,
        DropIndex.class,
        (request, out) -> out.writeString(request.table()).writeString(request.index()),
        in -> new DropIndex(Utf8.readString(in), Utf8.readString(in)));
    CODEC.register(
        18,
        ListIndexes.class,
        (request, out) -> out.writeString(request.table()),
        in -> new ListIndexes(Utf8.readString(in)));
  }

  private static void registerSiteRequests() {
    CODEC.register(19, GetTopology.class, (request, out) -> {}, in -> new GetTopology());
    CODEC.register(
        20,
        Admin.class,
        (request, out) -> {
          out.writeString(request.operation());
          request.arguments().encode(out);
        },
        in -> new Admin(Utf8.readString(in), Value.decode(in)));
    CODEC.register(
        AFTER_TAG,
        After.class,
        (request, out) -> {
          out.writeList(request.versions(), (version, unused) -> out.writeBytes(version));
          write(request.request(), out);
        },
        in -> new After(in.readList(ByteReader::readBytes), readWrapped(in)));
  }

  private static void writeIdempotencyKey(@Nullable IdempotencyKey key, ByteWriter writer) {
    if (key instanceof IdempotencyKey.Serial serial) {
      writer.writeByte(2).writeLong(serial.source().getMostSignificantBits());
      writer.writeLong(serial.source().getLeastSignificantBits()).writeVarLong(serial.number());
    } else if (key instanceof IdempotencyKey.Named named) {
      writer.writeByte(1).writeString(named.text());
    } else {
      writer.writeByte(0);
    }
  }

  private static @Nullable IdempotencyKey readIdempotencyKey(ByteReader reader) {
    return switch (reader.readByte()) {
      case 0 -> null;
      case 1 -> new IdempotencyKey.Named(Utf8.readString(reader));
      case 2 ->
          new IdempotencyKey.Serial(
              new UUID(reader.readLong(), reader.readLong()), reader.readVarLong());
      default -> throw new MalformedDataException("idempotency key has an unknown tag");
    };
  }

  // Nested tags are checked before decoding, which bounds the recursion.
  private static Request readWrapped(ByteReader reader) {
    int tag = reader.readByte();
    if (tag == AFTER_TAG) {
      throw new MalformedDataException("after is nested");
    }
    return CODEC.read(tag, reader);
  }

  private static Request.RecordWrite readBulkOperation(ByteReader reader) {
    int tag = reader.readByte();
    if (tag != BULK_TAG
        && tag != AFTER_TAG
        && CODEC.read(tag, reader) instanceof Request.RecordWrite operation) {
      return operation;
    }
    throw new MalformedDataException("bulk operation is not a record write");
  }
}
