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
      delete from rangefence.slots where slot = -5;
      insert into rangefence.slots select -5, rangefence.fingerprint(? || ' ' || rangefence.lineage())
        where rangefence.require(?, '{}') on conflict do nothing;
      commit
      """;

  private AdoptionNote() {}

  /** Tables that were never admitted hold nothing, so there is no choice to make yet. */
  static boolean allows(Connection toPrimary, Instance found) throws SQLException {
    return found.level().lastAdmission() == 0 || isOn(toPrimary);
  }

  static void write(Connection toPrimary, long instance) throws SQLException {
    if (!isOn(toPrimary)) {
      try (PreparedStatement update = toPrimary.prepareStatement(WRITE)) {
        update.setString(1, Hosts.nameOf(toPrimary));
        update.setLong(2, instance);
        update.execute();
      }
    }
  }

  private static boolean isOn(Connection toPrimary) throws SQLException {
    try (PreparedStatement query = SessionSettings.query(toPrimary, "select " + IS_PRESENT)) {
      query.setString(1, Hosts.nameOf(toPrimary));
      ResultSet row = SessionSettings.rows(query);
      return row.next() && row.getBoolean(1);
    }
  }
}
