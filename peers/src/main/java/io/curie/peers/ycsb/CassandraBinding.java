package io.curie.peers.ycsb;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.BoundStatementBuilder;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import io.curie.peers.cassandra.Cluster;
import io.curie.peers.cassandra.Cql;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteIterator;
import site.ycsb.Status;
import site.ycsb.StringByteIterator;

/** Reaches Cassandra at {@code LOCAL_QUORUM}. It supports YCSB's ten default fields. */
public final class CassandraBinding extends Binding<CassandraBinding.Connection> {
  private static final String KEYSPACE = "ycsb";
  private static final List<String> FIELDS =
      IntStream.range(0, 10).mapToObj(index -> "field" + index).toList();
  private static final Map<Integer, Connection> CONNECTIONS = new ConcurrentHashMap<>();

  record Connection(
      CqlSession session,
      PreparedStatement select,
      PreparedStatement update,
      PreparedStatement delete) {}

  public CassandraBinding() {
    super(CONNECTIONS);
  }

  @Override
  Connection connect(Path directory, String table, boolean createsTable)
      throws IOException, InterruptedException {
    var cluster = Cluster.openLocal(directory);
    if (createsTable) {
      String definition =
          "CREATE TABLE %s (key text PRIMARY KEY, %s text)%s"
              .formatted(table, String.join(" text, ", FIELDS), Cql.RECORD_TABLE_OPTIONS);
      cluster.createKeyspace(KEYSPACE, List.of(definition));
    }
    CqlSession session = cluster.createSessionBuilder(0).withKeyspace(KEYSPACE).build();
    return new Connection(
        session,
        session.prepare("SELECT * FROM %s WHERE key = ?".formatted(table)),
        session.prepare(
            "UPDATE %s SET %s = ? WHERE key = ?".formatted(table, String.join(" = ?, ", FIELDS))),
        session.prepare("DELETE FROM %s WHERE key = ?".formatted(table)));
  }

  @Override
  public Status read(
      String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
    try {
      Row row = getConnection().session().execute(getConnection().select().bind(key)).one();
      if (row == null) {
        return Status.NOT_FOUND;
      }
      for (String field : fields == null ? FIELDS : fields) {
        result.put(field, new StringByteIterator(row.getString(field)));
      }
      return Status.OK;
    } catch (DriverException e) {
      return Status.ERROR;
    }
  }

  @Override
  public Status update(String table, String key, Map<String, ByteIterator> values) {
    BoundStatementBuilder statement =
        getConnection().update().boundStatementBuilder().setString("key", key);
    for (Map.Entry<String, ByteIterator> entry : values.entrySet()) {
      statement = statement.setString(entry.getKey(), entry.getValue().toString());
    }
    return executeWrite(statement.build());
  }

  @Override
  public Status delete(String table, String key) {
    return executeWrite(getConnection().delete().bind(key));
  }

  private Status executeWrite(Statement<?> statement) {
    try {
      getConnection().session().execute(statement);
      return Status.OK;
    } catch (DriverException e) {
      return Status.ERROR;
    }
  }
}
