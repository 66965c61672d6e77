package dev.rangefence.store.history;

import org.jspecify.annotations.Nullable;

/** What a look at the database found. */
public sealed interface Sighting {
  /**
   * Why a database that looks like this cannot be used by a cluster that has acknowledged {@code
   * acknowledged}, and what to do. Null if it can be, or if nothing was seen.
   */
  default @Nullable String objection(CommitLevel acknowledged) {
    return switch (this) {
      case Unreachable _ -> null;
      case Unfit(String why) -> why;
      case Instance found when found.level().covers(acknowledged) -> null;
      case Instance found ->
          "the database lacks acknowledged commits (at least "
              + Math.max(1, found.level().commitsBehind(acknowledged))
              + "): it was restored, or a standby that lagged was promoted. Bring back the"
              + " database that has them, or give them up with 'rangefence accept-loss'";
    };
  }

  /**
   * For a comparison with {@code wanted}. A life that was begun but never admitted excuses no
   * missing commit: the cluster may have gone on with another copy of the database since (H3).
   */
  default Sighting inLifeOf(CommitLevel wanted) {
    return this instanceof Instance(long id, long lineage, CommitLevel level)
            && level.life() > wanted.life()
        ? new Instance(id, lineage, new CommitLevel(wanted.life(), level.counts()))
        : this;
  }

  /**
   * No primary answered that may be used, which says nothing of the data.
   *
   * @param unadopted whether one answered that awaits its adoption (H6)
   */
  record Unreachable(String why, boolean unadopted) implements Sighting {
    public Unreachable(String why) {
      this(why, false);
    }
  }

  /** The tables are missing, incomplete or another cluster's. */
  record Unfit(String why) implements Sighting {}

  /**
   * One run of one server on one set of tables.
   *
   * @param id changes with every restart, fail-over, restore and new life
   * @param lineage changes with the timeline, and when tables are loaded anew
   */
  record Instance(long id, long lineage, CommitLevel level) implements Sighting {
    public static final Instance NONE = new Instance(0, 0, CommitLevel.NONE);
  }
}
