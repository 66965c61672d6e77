package dev.rangefence.cache.owner;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.MapUpdate;
import dev.rangefence.protocol.map.RangeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a cache server owns, as its data path sees it. For any thread; no method takes a lock. */
public interface Ownership extends AutoCloseable {
  /** Joins the cluster. Until then, nothing is owned. */
  void start(DataPath dataPath);

  /**
   * The current lease, which is not valid before the server has joined. To check one lease for many
   * keys, take it before the lookups and ask it after them: by then there may be a newer lease,
   * which says nothing of the older one's entries.
   */
  Lease lease();

  /** Whether the lease has lapsed with neither the controllers nor storage answering. */
  boolean isCutOff();

  /** The tenure at {@code position}, or null if it has ended or there never was one. */
  @Nullable Tenure tenureAt(long position);

  /**
   * The id of the tenure that is {@linkplain Tenure#isUnbroken unbroken} there and not suspended,
   * or 0.
   */
  default long unbrokenTenureIdAt(long position) {
    Tenure tenure = tenureAt(position);
    return tenure != null && tenure.isUnbroken(position) && !tenure.isSuspended(position)
        ? tenure.id()
        : 0;
  }

  default boolean isServing(long position) {
    Tenure tenure = tenureAt(position);
    return tenure != null
        && tenure.phaseAt(position) == Tenure.Phase.SERVING
        && !tenure.isSuspended(position);
  }

  /**
   * Returns a version above every one given to {@code position} before (G5). Returns null if no
   * write may be sent now: the tenure is not serving, the lease has lapsed (L4), or a fresh token
   * is on its way. {@link DataPath#writable} says when to ask again.
   */
  @Nullable Version nextVersion(Tenure tenure, long position);

  /**
   * The value of a version that is below every one given to {@code position} from now on, by any
   * server, and not below any that it has had. It is 0 unless this server's guard is in there
   * (C12).
   */
  long lastVersion(long position);

  /** About how much heap its ranges take, with their tenures and empty key sets. */
  default long heapBytes() {
    return 0;
  }

  /** Runs a short task on a thread that serves no reads, if the server has one. */
  default void runAside(Runnable task) {
    task.run();
  }

  /** The latest map that this server knows. */
  RangeMap map();

  /** What brings a map at {@code epoch} up to date: changes if they are kept, else a whole map. */
  MapUpdate mapSince(long epoch);

  /** This server as the map names it, or null while it has no lease. */
  @Nullable CacheServer self();

  /**
   * Storage refused a write under {@code token}: its guard is another, or is lost (G6). Until a
   * fresh token is in, {@link #nextVersion} gives nothing for that range. Hits go on.
   */
  void guardRefused(long position, Token token);

  /** Ask before looking a key up: what was found earlier may be from half a load. */
  default Openness openness() {
    return Openness.OPEN;
  }

  /** That of the controllers which last welcomed this server to a closed cluster (I9). */
  default Token birth() {
    return Token.NONE;
  }

  /** Which formats the cluster uses, as far as this server has heard. It never falls (I10). */
  default ClusterVersion clusterVersion() {
    return ClusterVersion.CURRENT;
  }

  /** A delete is being sent. Its tombstone goes only once the token has been replaced (G5). */
  default void noteDelete(long position) {}

  /** Asks for a fresh token, which fences what was sent under {@code token}. Writes go on. */
  void retireToken(long position, Token token);

  /** Storage lost the guards of {@code interval} (G6). As above, for every range there at once. */
  void guardsLost(Interval interval, Token floor);

  /**
   * Whether a tenure that has ended at {@code position} could be followed by one under the same
   * token (M6). If so, its writes must be seen through, since no guard would fence them.
   */
  default boolean mayServeAgain(long position) {
    return false;
  }

  /** Storage did not answer for {@code position}. The agent then keeps checking it (L8). */
  void storageFailed(long position);

  /** Counts work at {@code position}. Report one key in every {@code weight}, picked at random. */
  void recordLoad(long position, int weight);

  /**
   * A client has asked deputies for {@code keys}, as it cannot reach {@code position}'s owner (L8).
   */
  void ownerSilent(long position, int keys);

  /** Like {@link #ownerSilent}, on the word of a user who may not use every key. */
  void ownerSilentTo(String user, long position, int keys);

  /**
   * Hands over every range and gives up the lease. Fails within seconds if that cannot be done, for
   * want of the controllers or of storage. The server then goes on until it is closed.
   */
  CompletableFuture<Void> leave();

  /** Stops at once. Ranges that are still held pass on when the lease has run out. */
  @Override
  void close();

  /** Whether this server knows better than a map at {@code routedEpoch} who owns {@code key}. */
  default boolean isElsewhere(Key key, long routedEpoch) {
    RangeMap map = map();
    CacheServer owner = map.ownerAt(key.position());
    CacheServer self = self();
    return map.epoch() > routedEpoch
        && owner != null
        && (self == null || !self.name().equals(owner.name()));
  }
}
