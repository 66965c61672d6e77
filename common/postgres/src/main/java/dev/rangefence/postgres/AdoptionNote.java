package dev.rangefence.postgres;

import dev.rangefence.store.history.Sighting.Instance;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/**
 * The word that a host is the cluster's primary (H6), which that host keeps as a row of slot -5. It
 * names the host and its lineage. Copies have the row too, but a promoted standby or a loaded dump
 * has another lineage, and a copy of the files runs on another host.
 *
 * <p>A former primary may be out of reach when its successor is adopted, and so keeps its note. A
 * note therefore holds only for one life: that of the tables, or the cluster's at the adoption,
 * which is the row of slot -6. A successor begins a later one before it is used.
 */
final class AdoptionNote {
  /** What a query needs to know whether the host that it names is adopted. */
  static final String IS_PRESENT =
      """
      exists (select from rangefence.slots
        where slot = -5 and commits = rangefence.fingerprint(? || ' ' || rangefence.lineage()))
      """;

  /** It is in no counted slot, where it would take the count of a commit that is missing. */
  private static final String WRITE =
      """
      begin isolation level read committed, read write;
      select rangefence.unlock(); set local synchronous_commit = local;
      delete from rangefence.slots where slot in (-5, -6);
      insert into rangefence.slots select * from (values
          (-5, rangefence.fingerprint(? || ' ' || rangefence.lineage())), (-6, ?)) note
        where rangefence.require(?, '{}') on conflict do nothing;
      commit
      """;

  private static final String WITHDRAW =
      """
      begin isolation level read committed, read write;
      select rangefence.unlock(); set local synchronous_commit = local;
      delete from rangefence.slots where slot in (-5, -6);
      commit
      """;

  private static final String HOLDS =
      """
      select %s and greatest(life, (select max(commits) from rangefence.slots where slot = -6)) >= ?
      from rangefence.meta
      """
          .formatted(IS_PRESENT);

  private AdoptionNote() {}

  /** Tables that were never admitted hold nothing, so there is no choice to make yet. */
  static boolean allows(Connection toPrimary, Instance found, long life) throws SQLException {
    return found.level().lastAdmission() == 0 || holds(toPrimary, life);
  }

  static void withdraw(Connection toPrimary) throws SQLException {
    if (holds(toPrimary, 0)) {
      try (PreparedStatement update = toPrimary.prepareStatement(WITHDRAW)) {
        update.execute();
      }
    }
  }

  static void write(Connection toPrimary, long instance, long life) throws SQLException {
    if (!holds(toPrimary, life)) {
      try (PreparedStatement update = toPrimary.prepareStatement(WRITE)) {
        update.setString(1, Hosts.nameOf(toPrimary));
        update.setLong(2, life);
        update.setLong(3, instance);
        update.execute();
      }
    }
  }

  private static boolean holds(Connection toPrimary, long life) throws SQLException {
    try (PreparedStatement query = SessionSettings.query(toPrimary, HOLDS)) {
      query.setString(1, Hosts.nameOf(toPrimary));
      query.setLong(2, life);
      ResultSet row = SessionSettings.rows(query);
      return row.next() && row.getBoolean(1);
    }
  }
}
