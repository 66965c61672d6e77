package dev.rangefence.bench.groups;

import dev.rangefence.node.ReservedPorts;
import dev.rangefence.postgres.LocalPostgres;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.postgresql.PGConnection;

/** The realm in three tables, on a PostgreSQL server of its own that has them all in memory. */
final class CatalogsInSql implements Catalogs, AutoCloseable {
  private static final String SCHEMA =
      """
      create table entities (
        id int primary key, parent int, name text collate "C", properties text, unique (parent, name));
      create table grants (securable int, grantee int, primary key (securable, grantee));
      create index on grants (grantee, securable);
      create table members (member int, parent int, primary key (member, parent))
      """;

  /**
   * The sum keeps the planner from looking up each pair of securable and group, which is slower.
   */
  static final String LOAD =
      """
      with recursive me(id) as (select ?::int union select parent from me join members on member = id)
      select t.properties
        from entities c join entities n on n.parent = c.id join entities t on t.parent = n.id
       where c.parent = 0 and c.name = ? and n.name = ? and t.name = ? and exists (
         select from grants where securable in (c.id, n.id, t.id) and grantee + 0 in (select id from me))
      """;

  private static final String VISIBLE =
      """
      with recursive me(id) as (select ?::int union select parent from me join members on member = id),
        seen(id) as (
          select securable from grants join me on grantee = id
          union select e.id from seen join entities e on e.parent = seen.id and seen.id < ?)
      select id from seen where id >= ?
      """;

  private final ReservedPorts port = ReservedPorts.any(1);
  private final Path folder = Files.createTempDirectory("rangefence-groups-");
  private final LocalPostgres server;
  private final Connection writer;
  private final List<PreparedStatement> loads = new ArrayList<>();

  CatalogsInSql(int callers) throws IOException, SQLException {
    server =
        LocalPostgres.start(
            folder.resolve("postgres"),
            port.port(0),
            List.of(),
            "jit=off",
            "shared_buffers=1GB",
            "plan_cache_mode=force_generic_plan");
    server.sql(SCHEMA);
    writer = DriverManager.getConnection(server.url());
    for (int caller = 0; caller < callers; caller++) {
      loads.add(DriverManager.getConnection(server.url()).prepareStatement(LOAD));
    }
  }

  String url() {
    return server.url();
  }

  void fill(Realm realm) throws IOException, SQLException {
    copy(
        "entities",
        realm.entities().stream()
            .map(it -> it.id() + "\t" + it.parent() + "\t" + it.name() + "\t" + it.properties()));
    copy("grants", realm.grants().stream().map(it -> it.securable() + "\t" + it.grantee()));
    copy("members", realm.memberships().stream().map(it -> it.member() + "\t" + it.group()));
    server.sql("vacuum analyze");
    server.sql("checkpoint");
  }

  private void copy(String table, Stream<String> rows) throws IOException, SQLException {
    writer
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn(
            "copy " + table + " from stdin",
            new StringReader(rows.collect(Collectors.joining("\n"))));
  }

  @Override
  public Optional<String> load(int caller, Realm.Question question) throws SQLException {
    PreparedStatement load = loads.get(caller);
    load.setInt(1, question.user());
    load.setString(2, question.catalog());
    load.setString(3, question.namespace());
    load.setString(4, question.table());
    try (ResultSet row = load.executeQuery()) {
      return row.next() ? Optional.of(row.getString(1)) : Optional.empty();
    }
  }

  @Override
  public Set<String> visibleTo(int user) throws SQLException {
    try (PreparedStatement visible = loads.getFirst().getConnection().prepareStatement(VISIBLE)) {
      visible.setInt(1, user);
      visible.setInt(2, Realm.TABLE_IDS);
      visible.setInt(3, Realm.TABLE_IDS);
      Set<String> ids = new HashSet<>();
      try (ResultSet rows = visible.executeQuery()) {
        while (rows.next()) {
          ids.add(rows.getString(1));
        }
      }
      return ids;
    }
  }

  @Override
  public void set(Realm.Membership membership, boolean holds) throws SQLException {
    try (PreparedStatement change =
        writer.prepareStatement(
            holds
                ? "insert into members values (?, ?)"
                : "delete from members where (member, parent) = (?, ?)")) {
      change.setInt(1, membership.member());
      change.setInt(2, membership.group());
      change.execute();
    }
  }

  @Override
  public List<Long> serverPids() {
    return List.of(server.pid());
  }

  @Override
  public void close() throws IOException, SQLException {
    try (port;
        server;
        writer) {
      for (PreparedStatement load : loads) {
        load.getConnection().close();
      }
    }
    PathUtils.deleteDirectory(folder);
  }
}
