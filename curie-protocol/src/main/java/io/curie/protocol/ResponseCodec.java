package io.curie.protocol;

import io.curie.protocol.Response.Admin;
import io.curie.protocol.Response.BulkResults;
import io.curie.protocol.Response.ChangePage;
import io.curie.protocol.Response.Counts;
import io.curie.protocol.Response.Done;
import io.curie.protocol.Response.Failure;
import io.curie.protocol.Response.Found;
import io.curie.protocol.Response.IndexInfo;
import io.curie.protocol.Response.Indexes;
import io.curie.protocol.Response.KeyPage;
import io.curie.protocol.Response.QueryPage;
import io.curie.protocol.Response.RecordPage;
import io.curie.protocol.Response.Records;
import io.curie.protocol.Response.TableInfo;
import io.curie.protocol.Response.Tables;
import io.curie.protocol.Response.Written;
import org.jspecify.annotations.Nullable;

/** The binary form of a {@link Response}: a tag, then the record's components in order. */
final class ResponseCodec {
  private static final int FAILURE_TAG = 2;
  private static final int WRITTEN_TAG = 3;
  private static final TaggedCodec<Response> CODEC = new TaggedCodec<>("response");

  static {
    registerResults();
    registerPages();
    registerMetadata();
  }

  private ResponseCodec() {}

  static void write(Response response, ByteWriter writer) {
    CODEC.write(response, writer);
  }

  static Response read(ByteReader reader) {
    return CODEC.read(reader.readByte(), reader);
  }

  private static void registerResults() {
    CODEC.register(1, Done.class, (response, out) -> {}, in -> new Done());
    CODEC.register(
        FAILURE_TAG,
        Failure.class,
        (response, out) -> {
          response.code().encode(out);
          out.writeString(response.message());
        },
        in -> new Failure(ErrorCode.decode(in), Utf8.readString(in)));
    CODEC.register(
        WRITTEN_TAG,
        Written.class,
        (response, out) -> out.writeBytes(response.version()),
        in -> new Written(in.readBytes()));
    CODEC.register(
        4,
        BulkResults.class,
        (response, out) -> out.writeList(response.results(), CODEC::write),
        in -> new BulkResults(in.readList(ResponseCodec::readWriteResult)));
    CODEC.register(
        5,
        Found.class,
        (response, out) -> response.record().encode(out),
        in -> new Found(RecordData.decode(in)));
    CODEC.register(
        6,
        Records.class,
        (response, out) -> out.writeList(response.records(), ResponseCodec::writeNullableRecord),
        in -> new Records(in.readList(ResponseCodec::readNullableRecord)));
  }

  private static void registerPages() {
    CODEC.register(
        7,
        RecordPage.class,
        (response, out) -> {
          out.writeList(response.records(), RecordData::encode);
          Codecs.writeNullableBytes(response.cursor(), out);
        },
        in -> new RecordPage(in.readList(RecordData::decode), Codecs.readNullableBytes(in)));
    CODEC.register(
        8,
        KeyPage.class,
        (response, out) -> {
          out.writeList(response.keys(), Codecs::writeString);
          Codecs.writeNullableBytes(response.cursor(), out);
        },
        in -> new KeyPage(in.readList(Utf8::readString), Codecs.readNullableBytes(in)));
    CODEC.register(
        9,
        ChangePage.class,
        (response, out) ->
            out.writeList(
                    response.changes(),
                    (change, unused) ->
                        writeNullableRecord(change.record(), out.writeString(change.key())))
                .writeBytes(response.cursor()),
        in ->
            new ChangePage(
                in.readList(unused -> new Response.Change(in.readString(), readNullableRecord(in))),
                in.readBytes()));
    CODEC.register(
        10,
        QueryPage.class,
        (response, out) -> {
          out.writeList(response.keys(), Codecs::writeString)
              .writeNullable(
                  response.records(),
                  (records, unused) -> out.writeList(records, RecordData::encode));
          Codecs.writeNullableBytes(response.cursor(), out);
          out.writeBoolean(response.indexing());
          Codecs.writeAsOf(response.asOfMillis(), out);
        },
        in ->
            new QueryPage(
                in.readList(Utf8::readString),
                in.readNullable(unused -> in.readList(RecordData::decode)),
                Codecs.readNullableBytes(in),
                in.readBoolean(),
                Codecs.readAsOf(in)));
    CODEC.register(
        11,
        Counts.class,
        (response, out) -> {
          out.writeVarLong(response.count())
              .writeList(response.groups(), ResponseCodec::writeGroup)
              .writeBoolean(response.indexing());
          Codecs.writeAsOf(response.asOfMillis(), out);
        },
        in ->
            new Counts(
                in.readVarLong(),
                in.readList(unused -> new Response.Group(Value.decode(in), in.readVarLong())),
                in.readBoolean(),
                Codecs.readAsOf(in)));
  }

  private static void registerMetadata() {
    CODEC.register(12, TableInfo.class, ResponseCodec::writeTable, ResponseCodec::readTable);
    CODEC.register(
        13,
        Tables.class,
        (response, out) -> out.writeList(response.tables(), ResponseCodec::writeTable),
        in -> new Tables(in.readList(ResponseCodec::readTable)));
    CODEC.register(14, IndexInfo.class, ResponseCodec::writeIndex, ResponseCodec::readIndex);
    CODEC.register(
        15,
        Indexes.class,
        (response, out) -> out.writeList(response.indexes(), ResponseCodec::writeIndex),
        in -> new Indexes(in.readList(ResponseCodec::readIndex)));
    CODEC.register(16, Topology.class, Topology::writeFields, Topology::readFields);
    CODEC.register(
        17,
        Admin.class,
        (response, out) -> response.result().encode(out),
        in -> new Admin(Value.decode(in)));
  }

  private static Response.WriteResult readWriteResult(ByteReader reader) {
    int tag = reader.readByte();
    if (tag != WRITTEN_TAG && tag != FAILURE_TAG) {
      throw new MalformedDataException("bulk result is not a write result");
    }
    return (Response.WriteResult) CODEC.read(tag, reader);
  }

  private static void writeNullableRecord(@Nullable RecordData record, ByteWriter writer) {
    writer.writeNullable(record, RecordData::encode);
  }

  private static @Nullable RecordData readNullableRecord(ByteReader reader) {
    return reader.readNullable(RecordData::decode);
  }

  private static void writeGroup(Response.Group group, ByteWriter writer) {
    group.value().encode(writer);
    writer.writeVarLong(group.count());
  }

  private static void writeTable(TableInfo table, ByteWriter writer) {
    writer.writeString(table.name()).writeBoolean(table.requireContext());
  }

  private static TableInfo readTable(ByteReader reader) {
    return new TableInfo(reader.readString(), reader.readBoolean());
  }

  private static void writeIndex(IndexInfo index, ByteWriter writer) {
    Codecs.writePaths(index.fields(), writer.writeString(index.name()));
    writer.writeBoolean(index.ready());
  }

  private static IndexInfo readIndex(ByteReader reader) {
    return new IndexInfo(reader.readString(), Codecs.readPaths(reader), reader.readBoolean());
  }
}
