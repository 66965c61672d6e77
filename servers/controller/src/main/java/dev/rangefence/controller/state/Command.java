package dev.rangefence.controller.state;

import dev.rangefence.control.lease.Deed;
import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Sighting.Instance;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry in the controllers' log. Each checks its own preconditions as it is applied, and does
 * nothing where they fail, so one that commits late or twice does no harm.
 */
public sealed interface Command {
  /** How clusters began before {@link Reset}. It is only read, from their logs. */
  @Tag(1)
  record Begin(int ranges, boolean sharder) implements Command {}

  /** Yields the id of a lease: a new one, unless an unused one has this name and nonce. */
  @Tag(17)
  record Join(String name, Address address, String zone, long nonce, Duration term)
      implements Command {}

  /** A {@link Join} as logs of format 1 have it. */
  @Tag(2)
  record JoinOfFormat1(String name, Address address, long nonce, Duration term)
      implements Command {}

  /** Ends a lease that has run out by the leader's clock, and frees its ranges. */
  @Tag(3)
  record Expire(long lease) implements Command {}

  /** Ends a lease that has no ranges left. */
  @Tag(4)
  record Retire(long lease) implements Command {}

  /** A {@link Transfer} that skips no token. It is only read, from logs of format 1. */
  @Tag(5)
  record TransferOfFormat1(List<Handover> handovers) implements Command {}

  /**
   * Grants ranges that were released, or had no owner, under new tokens. It skips one token first.
   */
  @Tag(20)
  record Transfer(List<Handover> handovers) implements Command {}

  /**
   * Grants a released range under the next token and records its fence, or is a {@link Transfer} if
   * {@code token} is not the next. It is only read, from old logs.
   */
  @Tag(21)
  record Moved(Handover handover, Token token) implements Command {}

  /** Frees released ranges and ends leases, in one step. It is only read, from old logs. */
  @Tag(22)
  record Distrust(List<Long> leases, List<Deed> released) implements Command {}

  /** Records that guards are in, which is when the map shows new owners (L7). */
  @Tag(6)
  record Fenced(List<Deed> deeds) implements Command {}

  /** Gives ranges fresh tokens, higher than {@code above}, and leaves their tenures alone. */
  @Tag(7)
  record Refresh(List<Deed> deeds, Token above) implements Command {}

  @Tag(8)
  record Split(long position) implements Command {}

  @Tag(9)
  record Merge(long position) implements Command {}

  @Tag(10)
  record Drain(long lease, boolean drained) implements Command {
    /**
     * Notes that a lease is barred, or no longer (L8). It is a drain of the negated id, as in the
     * logs of 0.4.1.
     */
    public static Drain bar(long lease, boolean barred) {
      return new Drain(-lease, barred);
    }
  }

  @Tag(11)
  record SetSharder(boolean on) implements Command {}

  /** Yields a token that is granted to nobody. */
  @Tag(12)
  record TakeFloor() implements Command {}

  /** Founds a cluster on empty storage, unless there is one. Only an operator asks for it (I8). */
  @Tag(24)
  record Create(ClusterId cluster, boolean closed, ClusterVersion version) implements Command {}

  /** A {@link Create} from before clusters had versions. It is only read, from their logs. */
  @Tag(23)
  record CreateUnversioned(ClusterId cluster, boolean closed) implements Command {}

  /** Every node runs a release that knows {@code version} (I10). */
  @Tag(25)
  record RaiseVersion(ClusterVersion version) implements Command {}

  /**
   * Gives the controllers the id of storage that is in use, unless they have one (I1). Only logs
   * from before {@link Create} have {@code storageIsNew}.
   */
  @Tag(13)
  record Identify(ClusterId cluster, boolean storageIsNew) implements Command {}

  /**
   * Starts afresh with no leases, ranges that nobody owns, and tokens above {@code above}. It
   * founds a cluster (I2), and ends a recovery (I6).
   */
  @Tag(14)
  record Reset(int ranges, boolean sharder, Token above) implements Command {}

  @Tag(15)
  record SetHalt(@Nullable Halt halt) implements Command {}

  /**
   * Records that storage has vouched for the leader of Raft term {@code term}, and skips the tokens
   * up to {@code above}, which a forgotten leader may have issued (I5).
   *
   * @param newMap whether to skip map epochs as well, which makes everybody fetch a whole map
   */
  @Tag(16)
  record Vouch(long term, Token above, boolean newMap) implements Command {}

  /** Leaves {@code silent} in doubt, and nothing else (I7). */
  @Tag(18)
  record Doubt(List<Interval> silent) implements Command {}

  /** Names the instance of the database that the cluster uses from now on (H2). */
  @Tag(30)
  record AdmitDatabase(Instance instance) implements Command {}

  /** Notes commits that the database has acknowledged (H1). */
  @Tag(31)
  record RaiseLevel(CommitLevel level) implements Command {}

  /** Opens the cluster, or tells rebuilt controllers that it has yet to open (I9). */
  @Tag(32)
  record SetClosed(boolean on) implements Command {}

  /** Tells rebuilt controllers which cache servers are drained (I12). It needs version 0.6. */
  @Tag(33)
  record SetDrained(List<DrainedProcess> processes) implements Command {}

  /** The servers that have stopped are no longer expected back (L13). It needs version 0.6. */
  @Tag(65)
  record ForgetDepartures() implements Command {}

  /** The keys under {@code sql/} are those of fronted tables, for good (F10). */
  @Tag(70)
  record ReserveFronted() implements Command {}

  /** If lease {@code to} has ended or is drained by then, the range goes to nobody. */
  record Handover(Deed deed, long to) {}
}
