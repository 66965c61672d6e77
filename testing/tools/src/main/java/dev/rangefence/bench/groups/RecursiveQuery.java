package dev.rangefence.bench.groups;

import dev.rangefence.node.PortClaim;
import dev.rangefence.postgres.LocalPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;

/** The same check as one prepared statement, on a PostgreSQL server of its own with no cache. */
final class RecursiveQuery implements Form, AutoCloseable {
  private static final String SCHEMA =
      """
      create table members (member text collate "C", parent text collate "C", primary key (member, parent));
      create table tables (name text collate "C" primary key, id serial);
      create table grants (id int, grantee text collate "C", primary key (id, grantee))
      """;
  private static final String CHECK =
      """
      with recursive groups(name) as (
        select parent from members where member = ?
        union select parent from members join groups on member = name)
      select exists (select from groups where name in (
        select grantee from grants join tables using (id) where tables.name = ?))
      """;

  private final PortClaim port = PortClaim.any(1);
  private final Path folder = Files.createTempDirectory("rangefence-groups-");
  private final LocalPostgres server;
  private final Connection connection;
  private final PreparedStatement check;

  RecursiveQuery() throws IOException, SQLException {
    server =
        LocalPostgres.start(
            folder.resolve("postgres"),
            port.port(0),
            List.of(),
            "jit=off",
            "plan_cache_mode=force_generic_plan");
    server.sql(SCHEMA);
    connection = DriverManager.getConnection(server.url() + "&prepareThreshold=-1");
    check = connection.prepareStatement(CHECK);
  }

  @Override
  public void addMembers(Nesting nesting) throws SQLException {
    for (Map.Entry<String, List<String>> member : nesting.memberships().entrySet()) {
      for (String group : member.getValue()) {
        update("insert into members values (?, ?)", member.getKey(), group);
      }
    }
    update("analyze");
  }

  @Override
  public void createTable(String table) throws SQLException {
    update("insert into tables values (?)", table);
  }

  @Override
  public void setGrant(String table, String group, boolean granted) throws SQLException {
    update(
        granted
            ? "insert into grants select id, ? from tables where name = ? on conflict do nothing"
            : "delete from grants where grantee = ? and id = (select id from tables where name ="
                + " ?)",
        group,
        table);
  }

  @Override
  public boolean mayRead(String user, String table) throws SQLException {
    check.setString(1, user);
    check.setString(2, table);
    try (ResultSet row = check.executeQuery()) {
      return row.next() && row.getBoolean(1);
    }
  }

  private void update(String sql, String... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < parameters.length; i++) {
        statement.setString(i + 1, parameters[i]);
      }
      statement.execute();
    }
  }

  @Override
  public void close() throws IOException, SQLException {
    try (port;
        server) {
      connection.close();
    }
    PathUtils.deleteDirectory(folder);
  }
}
