package dev.rangefence.front;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one database has said of itself.
 *
 * @param run tells one database in one run of one server from any other
 * @param lineage null at a standby. Its high half is new in a database that was loaded from a dump.
 *     Its low half is the timeline, which rises with each promotion.
 * @param marks the sequences of succession.sql that have been set, or null if it has none
 */
record Sight(long run, @Nullable Long lineage, @Nullable Map<String, Long> marks) {
  private static final String QUERY = Schemas.script("sight");

  static Sight of(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (boolean isRows = statement.execute(QUERY); !isRows; ) {
        isRows = statement.getMoreResults();
      }
      ResultSet row = statement.getResultSet();
      row.next();
      return new Sight(row.getLong("run"), row.getObject("lineage", Long.class), marksIn(row));
    }
  }

  private static @Nullable Map<String, Long> marksIn(ResultSet row) throws SQLException {
    if (row.getArray("names") == null) {
      return null;
    }
    String[] names = (String[]) row.getArray("names").getArray();
    Long[] values = (Long[]) row.getArray("marks").getArray();
    Map<String, Long> marks = new HashMap<>();
    for (int i = 0; i < names.length; i++) {
      if (values[i] != null) {
        marks.put(names[i], values[i]);
      }
    }
    return marks;
  }

  boolean isPrimary() {
    return lineage != null;
  }

  /** A database has none until this release's 'front setup' has run there. */
  boolean hasFence() {
    return marks != null;
  }

  boolean takesWrites() {
    return isPrimary() && (marks == null || is("released", run));
  }

  /** Whether a writer has asked for its release. */
  boolean isWanted() {
    Long wanted = mark("wanted");
    return wanted != null && wanted != run && (wanted ^ run) >>> 40 == 0;
  }

  boolean isHeldBy(long cluster) {
    return is("holder", cluster);
  }

  boolean wasNeverHeld() {
    return hasFence() && mark("holder") == null;
  }

  boolean isHeldByAnother(long cluster) {
    return mark("holder") != null && !isHeldBy(cluster);
  }

  /** Whether it is that run of the cluster's, was about to succeed it, or has come from either. */
  boolean descendsFrom(long recordedRun, long cluster) {
    return is("nominee", recordedRun ^ cluster) || is("nominator", recordedRun ^ cluster);
  }

  /** Whether somebody has promoted, copied or set it up since a cluster last released it. */
  boolean isNewlyMade() {
    return !Objects.equals(mark("lineage"), lineage);
  }

  boolean hasTheHistoryOf(Sight primary) {
    return Objects.equals(mark("nominee"), primary.mark("nominee"));
  }

  private boolean is(String name, long value) {
    return Objects.equals(mark(name), value);
  }

  private @Nullable Long mark(String name) {
    return marks == null ? null : marks.get(name);
  }
}
