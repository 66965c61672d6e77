package dev.rangefence.bench.driver;

import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import dev.rangefence.core.Address;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;

/**
 * PostgreSQL by primary key: one prepared statement for each query, in the binary format, with
 * integer keys and values stored uncompressed.
 */
final class PostgresClient implements LoadClient {
  private final Connection connection;
  private final PreparedStatement select;
  private final PreparedStatement upsert;
  private final PreparedStatement delete;

  PostgresClient(Address server) throws IOException {
    try {
      connection =
          DriverManager.getConnection(
              "jdbc:postgresql://" + server + "/postgres?user=rangefence&prepareThreshold=-1");
      try (var statement = connection.createStatement()) {
        statement.execute(
            "create table if not exists objects (key int primary key, value bytea not null)");
        statement.execute("alter table objects alter value set storage external");
        statement.execute("set plan_cache_mode = force_generic_plan");
        statement.execute("set enable_seqscan = off");
      }
      select = connection.prepareStatement("select key, value from objects where key = any(?)");
      upsert =
          connection.prepareStatement(
              "insert into objects values (?, ?) on conflict (key) do update set value ="
                  + " excluded.value");
      delete = connection.prepareStatement("delete from objects where key = ?");
    } catch (SQLException e) {
      throw new IOException("cannot use PostgreSQL at " + server, e);
    }
  }

  @Override
  public void read(Query query) {
    int[] keys = new int[query.size()];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = query.key(index);
    }
    Map<Integer, byte[]> values = new HashMap<>();
    try {
      select.setObject(1, keys);
      try (ResultSet rows = select.executeQuery()) {
        while (rows.next()) {
          values.put(rows.getInt(1), rows.getBytes(2));
        }
      }
    } catch (SQLException e) {
      query.fail(e);
      return;
    }
    for (int index = 0; index < keys.length; index++) {
      query.answer(index, values.get(keys[index]));
    }
    query.done();
  }

  @Override
  public void write(Write write) {
    try {
      if (write.deletes()) {
        delete.setInt(1, write.key());
        delete.executeUpdate();
      } else {
        upsert.setInt(1, write.key());
        upsert.setBytes(2, write.newValue());
        upsert.executeUpdate();
      }
      write.committed();
    } catch (SQLException e) {
      write.unknown(e);
    }
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw new IllegalStateException("cannot close a PostgreSQL connection", e);
    }
  }
}
