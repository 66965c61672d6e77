package dev.rangefence.raft.admission;

/**
 * How far a disk has come. A replica only ever shows a mark that its disk will keep, so a disk that
 * is older than a mark that it once showed has been replaced or rolled back.
 *
 * @param boot how many times the replica has been admitted
 * @param index how far its log is both durable and committed
 */
public record Mark(long boot, long term, long index) {
  public static final Mark BLANK = new Mark(0, 0, 0);

  public boolean isOlderThan(Mark other) {
    return boot != other.boot ? boot < other.boot : term < other.term || index < other.index;
  }

  public Mark max(Mark other) {
    return isOlderThan(other) ? other : this;
  }
}
