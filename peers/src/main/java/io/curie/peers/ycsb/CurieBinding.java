package io.curie.peers.ycsb;

import io.curie.bench.driver.Driver;
import io.curie.bench.driver.JavaClientDriver;
import io.curie.cli.api.ClusterFile;
import io.curie.cli.bench.Testbeds;
import io.curie.protocol.ErrorCode;
import io.curie.protocol.FieldPath;
import io.curie.protocol.Request;
import io.curie.protocol.Response;
import io.curie.protocol.Update;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteIterator;
import site.ycsb.Status;
import site.ycsb.StringByteIterator;

/** Reaches Curie through its Java client. The directory holds {@code cluster.json}. */
public final class CurieBinding extends Binding<Driver.Connection> {
  private static final Map<Integer, Driver.Connection> CONNECTIONS = new ConcurrentHashMap<>();

  public CurieBinding() {
    super(CONNECTIONS);
  }

  @Override
  Driver.Connection connect(Path directory, String table, boolean createsTable) throws IOException {
    var driver = new JavaClientDriver(Testbeds.toEndpoints(ClusterFile.read(directory)));
    Driver.Connection connection = driver.connect(0);
    if (createsTable
        && connection.send(new Request.PutTable(table, false)).join()
            instanceof Response.Failure failure) {
      throw new IOException("cannot create table " + table, failure.toException());
    }
    return connection;
  }

  @Override
  public Status read(
      String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
    List<FieldPath> paths = fields == null ? null : FieldPath.parseAll(List.copyOf(fields));
    Response response = send(new Request.Get(table, key, paths));
    if (response instanceof Response.Found found) {
      found
          .record()
          .decodeBody()
          .fields()
          .asMap()
          .forEach((name, value) -> result.put(name, new StringByteIterator(value.asString())));
    }
    return toStatus(response);
  }

  @Override
  public Status update(String table, String key, Map<String, ByteIterator> values) {
    Update.Builder update = Update.builder();
    values.forEach((name, value) -> update.set(name, value.toString()));
    return toStatus(send(new Request.UpdateRecord(table, key, update.build(), null)));
  }

  @Override
  public Status delete(String table, String key) {
    return toStatus(send(new Request.DeleteRecord(table, key, null, null)));
  }

  private Response send(Request request) {
    return getConnection().send(request).join();
  }

  private static Status toStatus(Response response) {
    if (response instanceof Response.Failure failure) {
      return failure.code() == ErrorCode.NOT_FOUND ? Status.NOT_FOUND : Status.ERROR;
    }
    return Status.OK;
  }
}
