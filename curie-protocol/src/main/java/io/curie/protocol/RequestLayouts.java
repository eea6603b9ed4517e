package io.curie.protocol;

import io.curie.protocol.Request.Count;
import io.curie.protocol.Request.DeleteRecord;
import io.curie.protocol.Request.ListConflicts;
import java.util.List;

/**
 * The requests whose bytes do not follow their components; docs/wire-protocol.md has the layouts.
 */
final class RequestLayouts {
  private static final int CURSOR_FLAG = 1;
  private static final int FIELD_FLAG = 2;
  private static final int CONTEXT_FLAG = 1;
  private static final int OVERWRITE_FLAG = 2;
  private static final int REQUIREMENT_SHIFT = 2;
  private static final List<Requirement> REQUIREMENTS = List.of(Requirement.values());

  private RequestLayouts() {}

  static void encodeDeleteRecord(DeleteRecord request, ByteWriter writer) {
    writer.writeString(request.table()).writeString(request.key());
    writer.writeByte(
        (request.context() != null ? CONTEXT_FLAG : 0)
            | (request.overwrite() ? OVERWRITE_FLAG : 0)
            | (REQUIREMENTS.indexOf(request.require()) << REQUIREMENT_SHIFT));
    if (request.context() != null) {
      writer.writeBytes(request.context());
    }
    IdempotencyKeyCodec.encode(request.idempotencyKey(), writer);
  }

  static DeleteRecord decodeDeleteRecord(ByteReader reader) {
    String table = reader.readString();
    String key = reader.readString();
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
        IdempotencyKeyCodec.decode(reader));
  }

  static void encodeListConflicts(ListConflicts request, ByteWriter writer) {
    writer.writeString(request.table()).writeVarInt(request.limit());
    writer.writeByte(
        (request.cursor() != null ? CURSOR_FLAG : 0) | (request.field() != null ? FIELD_FLAG : 0));
    if (request.cursor() != null) {
      writer.writeBytes(request.cursor());
    }
    if (request.field() != null) {
      FieldPathCodec.encode(request.field(), writer);
    }
  }

  static ListConflicts decodeListConflicts(ByteReader reader) {
    String table = reader.readString();
    int limit = reader.readVarInt();
    int flags = reader.readByte();
    if (flags > (CURSOR_FLAG | FIELD_FLAG)) {
      throw new MalformedDataException("conflict list has an unknown flag");
    }
    return new ListConflicts(
        table,
        limit,
        (flags & CURSOR_FLAG) != 0 ? reader.readBytes() : null,
        (flags & FIELD_FLAG) != 0 ? FieldPathCodec.decode(reader) : null);
  }

  static void encodeCount(Count request, ByteWriter writer) {
    writer.writeString(request.table()).writeString(request.index());
    request.where().encode(writer);
    if (request.aggregatedField() != null || request.topCount() > 0) {
      writer.writeByte(3).writeList(request.groupings(), Grouping::encode);
      writer
          .writeNullable(request.aggregatedField(), FieldPathCodec::encode)
          .writeVarInt(request.topCount());
    } else if (request.groupings().isEmpty()) {
      writer.writeByte(0);
    } else if (request.groupings().size() == 1 && request.groupings().get(0).isByValue()) {
      FieldPathCodec.encode(request.groupings().get(0).field(), writer.writeByte(1));
    } else {
      writer.writeByte(2).writeList(request.groupings(), Grouping::encode);
    }
  }

  static Count decodeCount(ByteReader reader) {
    String table = reader.readString();
    String index = reader.readString();
    Where where = Where.decode(reader);
    int tag = reader.readByte();
    return switch (tag) {
      case 0 -> new Count(table, index, where, null);
      case 1 -> new Count(table, index, where, FieldPathCodec.decode(reader));
      case 2 -> new Count(table, index, reader.readList(Grouping::decode), where);
      case 3 ->
          new Count(
              table,
              index,
              reader.readList(Grouping::decode),
              where,
              reader.readNullable(FieldPathCodec::decode),
              reader.readVarInt());
      default -> throw MalformedDataException.unknownTag("groupings", tag);
    };
  }

  static void encodePutTable(Request.PutTable request, ByteWriter writer) {
    writer
        .writeString(request.table())
        .writeNullable(request.requireContext(), (flag, output) -> output.writeBoolean(flag));
    if (request.historyDays() != null) {
      writer.writeBoolean(request.fieldTypes() != null);
    }
    if (request.fieldTypes() != null) {
      FieldType.encodeTypes(request.fieldTypes(), writer);
    }
    if (request.historyDays() != null) {
      writer.writeVarInt(request.historyDays());
    }
  }

  static Request.PutTable decodePutTable(ByteReader reader, int tag) {
    return new Request.PutTable(
        reader.readString(),
        reader.readNullable(ByteReader::readBoolean),
        tag == 62 || (tag == 122 && reader.readBoolean()) ? FieldType.decodeTypes(reader) : null,
        tag == 122 ? reader.readVarInt() : null);
  }

  static Request.After decodeAfter(ByteReader reader) {
    List<byte[]> versions = reader.readList(ByteReader::readBytes);
    // The nested tag is checked before decoding, which bounds the recursion.
    if (reader.hasRemaining() && reader.array()[reader.position()] == RequestCodec.AFTER_TAG) {
      throw new MalformedDataException("after is nested");
    }
    return new Request.After(versions, RequestCodec.decode(reader));
  }

  static Request.Keyed decodeKeyed(ByteReader reader) {
    String idempotencyKey = reader.readString();
    checkNoWrapperFollows(reader, "keyed");
    return new Request.Keyed(idempotencyKey, RequestCodec.decode(reader));
  }

  static Request.ReadChanges decodeReadChanges(ByteReader reader, boolean hasOptions) {
    return new Request.ReadChanges(
        reader.readString(),
        reader.readVarInt(),
        reader.readNullable(ByteReader::readBytes),
        reader.readVarLong(),
        hasOptions ? FeedOptionsCodec.decode(reader) : FeedOptions.DEFAULT);
  }

  static void encodeReadChanges(Request.ReadChanges request, ByteWriter writer) {
    writer.writeString(request.table()).writeVarInt(request.limit());
    writer.writeNullable(request.cursor(), (bytes, output) -> output.writeBytes(bytes));
    writer.writeVarLong(request.waitMillis());
    if (!request.options().equals(FeedOptions.DEFAULT)) {
      FeedOptionsCodec.encode(request.options(), writer);
    }
  }

  /** Checks the nested tag before it is decoded, which bounds the recursion. */
  static void checkNoWrapperFollows(ByteReader reader, String wrapperName) {
    int tag = reader.hasRemaining() ? reader.array()[reader.position()] : 0;
    if (tag == RequestCodec.AFTER_TAG
        || tag == RequestCodec.KEYED_TAG
        || tag == RequestCodec.ATTRIBUTED_WRITE_TAG
        || tag == RequestCodec.READ_TAG) {
      throw new MalformedDataException(wrapperName + " holds another wrapper");
    }
  }

  static void encodePreviewImports(Request.PreviewImports request, ByteWriter writer) {
    writer
        .writeString(request.table())
        .writeList(request.imports(), RequestImportRecordCodec::encode);
    if (request.feedCursor().length > 0) {
      writer.writeBytes(request.feedCursor());
    }
  }

  static Request.PreviewImports decodePreviewImports(ByteReader reader, boolean hasCursor) {
    return new Request.PreviewImports(
        reader.readString(),
        reader.readList(RequestImportRecordCodec::decode),
        hasCursor ? reader.readBytes() : new byte[0]);
  }

  static void encodeAdmin(Request.Admin request, ByteWriter writer) {
    request.arguments().encode(writer.writeString(request.operation()));
    if (request.payload().length > 0) {
      writer.writeBytes(request.payload());
    }
  }

  static Request.Admin decodeAdmin(ByteReader reader, boolean hasPayload) {
    return new Request.Admin(
        reader.readString(), Value.decode(reader), hasPayload ? reader.readBytes() : new byte[0]);
  }
}
