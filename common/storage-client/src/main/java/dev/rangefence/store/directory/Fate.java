package dev.rangefence.store.directory;

import java.util.List;

/**
 * What placement has on record about a group, apart from its plan (G17, G18).
 *
 * <p>A fate is stored and sent as the {@link GroupPoint} of the group's negated id. Like any point
 * it only rises: by its term, and then by its kind.
 *
 * @param term for a group that has retired, the term in which it was seen to. Otherwise 0
 */
public record Fate(int group, Kind kind, long term) {
  /** The order is part of the formats on the wire and on disk. */
  public enum Kind {
    NONE,
    /** Somebody knew of the group, though the plan did not, and it could not be adopted. */
    STRANGER,
    /** It had positions that another group had too, or two unrelated groups had its id. */
    RIVAL,
    /** An operator gave its data up. */
    GIVEN_UP,
    /** It gave all its tablets away, and the storage nodes have its end. */
    RETIRED,
    /** It was ended without a leader, since other groups had every position. */
    ABANDONED,
    /** It has ended, but a replica has acknowledged entries that it lacked then. */
    OUTLIVED,
    /** An operator has chosen to go on without it, and its files are kept. */
    DISOWNED
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  public Fate(int group, Kind kind) {
    this(group, kind, 0);
  }

  public static boolean isOne(GroupPoint point) {
    return point.group() < 0 && point.index() >= 0 && point.index() < KINDS.size();
  }

  public static Fate of(GroupPoint point) {
    return new Fate(-point.group(), KINDS.get((int) point.index()), point.term());
  }

  /** The fate that takes this one's place. */
  public Fate then(Kind later) {
    return new Fate(group, later, term);
  }

  public GroupPoint asPoint() {
    return GroupPoint.at(-group, term, KINDS.indexOf(kind));
  }
}
