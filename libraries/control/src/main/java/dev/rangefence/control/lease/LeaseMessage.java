package dev.rangefence.control.lease;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.codec.AtMost;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.MapUpdate;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.Ruling;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a cache server and the leading controller say on one ordered link, called a session.
 *
 * <p>Nothing is resent within a session. Whoever cannot act on a message closes the link, and the
 * next session starts with each side's whole state: the controller's in {@link Welcome}, and the
 * server's in the confirmations that it then repeats.
 */
public sealed interface LeaseMessage {
  Protocol<LeaseMessage> PROTOCOL =
      Protocol.of("lease", 4, LeaseMessage.class, Role.CACHE).servedBy(Role.CONTROLLER);

  /**
   * How long after its fence a range that was taken from an ended lease stays without an owner. The
   * former owner may serve for that long after it last knew its guards to stand (L10).
   */
  Duration FENCE_GRACE = Duration.ofMillis(600);

  /** For how long a server stays out of a range after it has released it (M6). */
  Duration RELEASE_PROMISE = Duration.ofMillis(1500);

  /** An entry of the controllers' log. */
  record LogEntry(long raftTerm, long index) {
    public static final LogEntry NONE = new LogEntry(0, 0);
  }

  /**
   * Opens a session, and counts as a renewal.
   *
   * @param self with the id {@link CacheServer#NOBODY} to ask for a new lease
   * @param nonce new for each lease, so that asking twice yields one. Its upper 48 bits are random,
   *     and name the process
   * @param seen what the latest renewal of this lease showed
   * @param changes the number of the last change of assignment that this lease has heard of
   */
  @Tag(1)
  record Hello(CacheServer self, long nonce, LogEntry seen, long changes) implements LeaseMessage {
    private static final int COUNTER_BITS = 16;

    /** The nonce of a process's first lease. Each later one has the next. */
    public static long firstNonce(long random) {
      return random << COUNTER_BITS;
    }

    public static long processOf(long nonce) {
      return nonce >> COUNTER_BITS;
    }
  }

  /**
   * Asks for another term. The reply repeats the call number.
   *
   * @param warming the server is not yet ready for ranges (M3)
   * @param leaving the server wants to hand over its ranges and end its lease
   * @param storageTroubleAt a position for which storage has not answered it for a while (L8). If
   *     several groups are silent, each renewal names the next
   */
  @Tag(2)
  record Renew(
      long mapEpoch,
      boolean warming,
      boolean leaving,
      @Nullable Long storageTroubleAt,
      @Nullable LoadReport load)
      implements LeaseMessage {}

  /**
   * The server has stopped serving these, and within a term will not start again under the same
   * tokens.
   *
   * @param prompted whether this is the first answer to a {@link Release} of this session. Only
   *     that says that nobody serves them for {@link #RELEASE_PROMISE} from the request (M6).
   */
  @Tag(3)
  record Released(List<Deed> deeds, boolean prompted) implements LeaseMessage {}

  /** The guards of these are in. */
  @Tag(4)
  record Installed(List<Deed> deeds) implements LeaseMessage {}

  /** Asks for fresh tokens (G5, G6), above the highest one that storage has mentioned. */
  @Tag(5)
  record WantTokens(List<Deed> deeds, Token above) implements LeaseMessage {}

  /** The server has just reached storage for {@code interval}, and is ready to be granted it. */
  @Tag(6)
  record Prefetched(Interval interval) implements LeaseMessage {}

  /** The tenures of these have begun to serve (M2). */
  @Tag(7)
  record Serving(List<Deed> deeds) implements LeaseMessage {}

  /**
   * All that the server has acknowledged on the database, sent as it grows and in answer to each
   * {@link Ruled}. After a ruling that closed the database it is final (H2).
   */
  @Tag(20)
  record Acknowledged(long round, CommitLevel level) implements LeaseMessage {}

  /** Only release 0.4.1 sends it, and the leader ignores it. */
  @Tag(21)
  record Outlived(@AtMost(Outlived.MAX_LEASES) List<CacheServer> leases) implements LeaseMessage {
    public static final int MAX_LEASES = 64;
  }

  /** For seconds the server has seen an instance of the database that is not admitted. */
  @Tag(22)
  record AwaitsAdmission() implements LeaseMessage {}

  /**
   * From the leader: that the cluster is closed, just before the welcome, or that it has opened,
   * before any later grant (I9). From a server: that it goes by what it was told.
   */
  @Tag(23)
  record Closed(boolean on) implements LeaseMessage {}

  /**
   * The cluster's version (I10): just before the welcome if it is below the link's, and when it
   * rises.
   */
  @Tag(24)
  record AtVersion(ClusterVersion version) implements LeaseMessage {}

  /** Which instance of the database to use, if any. It follows the welcome, and each change. */
  @Tag(50)
  record Ruled(long round, Ruling ruling) implements LeaseMessage {}

  /**
   * From the leader: that the cluster fronts tables, before the welcome or when it begins to (F10).
   * From a server, in each session: that it goes by that.
   */
  @Tag(70)
  record Fronts() implements LeaseMessage {}

  /** Before the welcome to a closed cluster of version 0.6: which loaders may write (I9). */
  @Tag(52)
  record Birth(Token token) implements LeaseMessage {}

  /**
   * The controllers have committed this level for the instance of the latest {@link Ruled} (H8).
   */
  @Tag(51)
  record Recorded(CommitLevel level) implements LeaseMessage {}

  /**
   * Answers {@link Hello} with a term, and all of the lease's ranges as of change {@code number}.
   */
  @Tag(32)
  record Welcome(
      long lease,
      Duration term,
      long number,
      List<Grant> grants,
      List<Address> controllers,
      boolean vouched)
      implements LeaseMessage {}

  /**
   * @param vouched whether storage has vouched for this leader at every position. If not, it may
   *     have forgotten that the lease was ended, and the term revives no tenure by itself (L12).
   */
  @Tag(33)
  record Renewed(Duration term, List<Address> controllers, boolean vouched, LogEntry applied)
      implements LeaseMessage {}

  /** The next committed change to the lease's ranges. Grants replace whatever they overlap. */
  @Tag(34)
  record Assigned(long number, List<Interval> revoked, List<Grant> grants)
      implements LeaseMessage {}

  /**
   * Asks for {@link Prefetched} within {@code patience}, whether or not the copy is whole.
   *
   * @param from the server to copy from, or the receiver itself if it is to copy nothing
   */
  @Tag(35)
  record Prefetch(Interval interval, CacheServer from, Duration patience) implements LeaseMessage {}

  /** Asks for {@link Released}. Giving up a range is always safe, so this needs no commit. */
  @Tag(36)
  record Release(Deed deed) implements LeaseMessage {}

  @Tag(37)
  record MapChanged(MapUpdate update) implements LeaseMessage {}

  /** The server's map is far behind, and it should catch up from a peer. */
  @Tag(38)
  record MapAt(Address peer) implements LeaseMessage {}

  /** The end of the lease is committed. */
  @Tag(39)
  record LeaseEnded() implements LeaseMessage {}

  @Tag(40)
  record NotLeader(@Nullable Address leader, List<Address> controllers) implements LeaseMessage {}

  /** These controllers grant and renew nothing (I4). */
  @Tag(42)
  record Halted(String reason) implements LeaseMessage {}

  /**
   * Another process is renewing a lease under the same name, or for the same address. After a
   * welcome it says that another asks for this lease's address.
   */
  @Tag(41)
  record NameTaken(Address holder) implements LeaseMessage {}
}
