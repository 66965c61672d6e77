package dev.rangefence.store.directory;

/**
 * What is known of a group outside it (G11).
 *
 * @param term with {@code index}, the highest point in its log behind an answer that was acted on
 * @param promisedTerm answers from below this term are no longer acted on
 */
public record GroupPoint(int group, long term, long index, long promisedTerm) {
  public static GroupPoint none(int group) {
    return new GroupPoint(group, 0, 0, 0);
  }

  public static GroupPoint at(int group, long term, long index) {
    return new GroupPoint(group, term, index, 0);
  }

  public static GroupPoint promise(int group, long term) {
    return new GroupPoint(group, 0, 0, term);
  }

  /** Compares points as Raft compares logs: by term, and then by index. */
  public boolean reaches(GroupPoint other) {
    return term != other.term ? term > other.term : index >= other.index;
  }

  /** The higher point with the higher promise. */
  public GroupPoint merge(GroupPoint other) {
    GroupPoint higher = reaches(other) ? this : other;
    return new GroupPoint(
        group, higher.term, higher.index, Math.max(promisedTerm, other.promisedTerm));
  }
}
