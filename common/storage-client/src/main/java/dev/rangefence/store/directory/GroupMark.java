package dev.rangefence.store.directory;

/**
 * What is known of a group outside it (G11).
 *
 * @param term with {@code index}, the highest position in its log behind an answer that was acted
 *     on
 * @param promisedTerm answers from below this term are no longer acted on
 */
public record GroupMark(int group, long term, long index, long promisedTerm) {
  public static GroupMark none(int group) {
    return new GroupMark(group, 0, 0, 0);
  }

  public static GroupMark at(int group, long term, long index) {
    return new GroupMark(group, term, index, 0);
  }

  public static GroupMark promise(int group, long term) {
    return new GroupMark(group, 0, 0, term);
  }

  /** Compares positions as Raft compares logs: by term, and then by index. */
  public boolean reaches(GroupMark other) {
    return term != other.term ? term > other.term : index >= other.index;
  }

  /** The higher position with the higher promise. */
  public GroupMark merge(GroupMark other) {
    GroupMark higher = reaches(other) ? this : other;
    return new GroupMark(
        group, higher.term, higher.index, Math.max(promisedTerm, other.promisedTerm));
  }
}
