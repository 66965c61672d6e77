package dev.rangefence.postgres;

import dev.rangefence.core.link.ClusterId;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.stream.IntStream;

/**
 * Tells a cluster's own tables from a copy of them, which has the same id (H12). The leader keeps a
 * row of slot -7 for each host of the store's address, which names that host and these very tables.
 * A standby has the same tables under one of those hosts. A loaded dump has other tables, and a
 * copy of the files that runs elsewhere has other hosts.
 */
final class Home {
  private static final String MARKS =
      """
      select rangefence.fingerprint(concat_ws(' ', lower(host), rangefence.id_of('rangefence.objects'),
        (select oid from pg_database where datname = current_database()))) from unnest(?::text[]) host
      """;

  private static final String IS_NOTED =
      "select not exists (%s except select commits from rangefence.slots where slot = -7)"
          .formatted(MARKS);

  /** Earlier releases noted only which tables they had admitted. */
  private static final String IS_A_COPY =
      """
      select case when exists (select from rangefence.slots where slot = -7)
        then not exists (select from rangefence.slots where slot = -7 and commits in (%s))
        else objects_id is distinct from rangefence.id_of('rangefence.objects') end
      from rangefence.meta
      """
          .formatted(MARKS);

  private static final String NOTE =
      """
      begin isolation level read committed, read write;
      select rangefence.unlock(); set local synchronous_commit = local;
      delete from rangefence.slots where slot = -7;
      insert into rangefence.slots select -7, * from (%s) marks
        where rangefence.require(?, '{}') on conflict do nothing;
      """
          .formatted(MARKS);

  private Home() {}

  static boolean isACopy(Connection toPrimary, Hosts hosts) throws SQLException {
    return ask(toPrimary, IS_A_COPY, hosts);
  }

  static void note(Connection toPrimary, Hosts hosts, long instance) throws SQLException {
    if (!ask(toPrimary, IS_NOTED, hosts)) {
      try (PreparedStatement update = toPrimary.prepareStatement(NOTE + "commit")) {
        update.setObject(1, namesOf(hosts));
        update.setLong(2, instance);
        update.execute();
      }
    }
  }

  /** The instance changes with the id, so a second call that names the same one fails. */
  static void makeTheirOwn(Connection toPrimary, Hosts hosts, long instance, ClusterId id)
      throws SQLException {
    String sql =
        NOTE
            + "update rangefence.meta set cluster_id = ? where rangefence.require(?, '{}'); commit";
    try (PreparedStatement update = toPrimary.prepareStatement(sql)) {
      update.setObject(1, namesOf(hosts));
      update.setLong(2, instance);
      update.setString(3, id.toString());
      update.setLong(4, instance);
      update.execute();
    }
  }

  private static boolean ask(Connection toPrimary, String sql, Hosts hosts) throws SQLException {
    try (PreparedStatement query = SessionSettings.query(toPrimary, sql)) {
      query.setObject(1, namesOf(hosts));
      ResultSet row = SessionSettings.rows(query);
      return row.next() && row.getBoolean(1);
    }
  }

  private static String[] namesOf(Hosts hosts) {
    return IntStream.range(0, hosts.count()).mapToObj(hosts::nameOf).toArray(String[]::new);
  }
}
