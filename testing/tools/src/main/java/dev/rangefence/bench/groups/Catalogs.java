package dev.rangefence.bench.groups;

import dev.rangefence.client.WriteException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A {@link Realm} in some system, as an application asks it. */
interface Catalogs {
  /**
   * The table's properties, if the user or one of its groups has a grant on it or above it.
   *
   * @param caller the number of the calling thread
   */
  Optional<String> load(int caller, Realm.Question question) throws SQLException;

  /** The ids of all the tables that the user may load, as of one instant. */
  Set<String> visibleTo(int user) throws SQLException;

  void set(Realm.Membership membership, boolean holds) throws SQLException, WriteException;

  /** The processes that work for it, besides this one. */
  List<Long> serverPids();
}
