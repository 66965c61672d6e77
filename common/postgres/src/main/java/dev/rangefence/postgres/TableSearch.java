package dev.rangefence.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks every named host for the tables before they are created. An empty primary may be a former
 * one that was installed anew, and a new cluster on it would answer that every key is absent.
 */
final class TableSearch {
  private TableSearch() {}

  /**
   * Returns true if {@code reached} has no tables, and new connections now lead to a primary that
   * has.
   *
   * @throws UnfitDatabaseException if only a standby has them, or a host that cannot be asked may
   */
  static boolean turnsElsewhere(Hosts hosts, Connection reached) throws SQLException {
    if (hosts.count() == 1 || Schema.exists(reached)) {
      return false;
    }
    List<String> doubts = new ArrayList<>();
    for (int host = 0; host < hosts.count(); host++) {
      try (Connection other = hosts.connectToAsk(host)) {
        if (Schema.exists(other)) {
          SessionSettings.apply(other); // It refuses a standby.
          hosts.startWith(host);
          return true;
        }
      } catch (SQLException e) {
        if (!PostgresStorage.NO_SUCH_DATABASE.equals(e.getSQLState())) {
          doubts.add(hosts.nameOf(host) + " (" + NotApplied.describe(e) + ")");
        }
      }
    }
    // Another controller may have created them meanwhile, and a standby have got them from there.
    if (doubts.isEmpty() || Schema.exists(reached)) {
      return false;
    }
    throw new UnfitDatabaseException(
        Schema.UNFIT
            + "the primary has no schema rangefence, and the cluster's data may be on "
            + String.join(", ", doubts)
            + ". Start or promote that server. To create a new cluster without it, leave it out of"
            + " the address for the first start");
  }
}
