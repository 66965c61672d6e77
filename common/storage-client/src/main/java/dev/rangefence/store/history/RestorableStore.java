package dev.rangefence.store.history;

import dev.rangefence.core.Token;
import dev.rangefence.store.Store;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A store on a database that can go back in time. Its reads, writes and installs pass through the
 * {@link #gate}; the calls here do not, and those that yield a {@link Sighting} never fail.
 */
public interface RestorableStore extends Store {
  @Override
  default boolean takesDirectLoads() {
    return false;
  }

  /** How often each cache server and the leading controller look at the database. */
  Duration LOOK_PAUSE = Duration.ofMillis(100);

  /** Whether {@code store} takes no commit just now, only for want of the controllers (H8). */
  static boolean awaitsControllers(Store store) {
    return store instanceof RestorableStore database && database.gate().lacksRecorder();
  }

  /** The one gate of this process. For any thread. */
  Gate gate();

  /**
   * Reads what the database is, at some moment after this call. A primary that awaits its adoption
   * counts as unreachable (H6).
   */
  CompletableFuture<Sighting> look();

  /**
   * Like {@link #look}, for controllers that have no level. It turns to the primary that has come
   * furthest and compares every named host with it (H9), so it waits for each to answer or fail.
   */
  CompletableFuture<Choice> lookAtLatest();

  /** A named standby that had {@code level} when a look last found the database lacking. */
  default Optional<String> standbyWith(CommitLevel level) {
    return Optional.empty();
  }

  /**
   * Yields {@code seen} without its admissions after the last one of {@code wanted}. If it never
   * had that one, it then lacks a commit, however high its counts are (H3).
   */
  CompletableFuture<Sighting> compare(Sighting seen, CommitLevel wanted);

  /**
   * Whether {@code instance} had the commits of {@code level} when it left that level's admission,
   * or they were given up (H10). It fails with {@link dev.rangefence.store.StoreUnavailable} if the
   * instance does not answer.
   */
  CompletableFuture<Boolean> accountsFor(long instance, CommitLevel level);

  /** Has {@code instance} account for {@code level}. It fails like {@link #accountsFor}. */
  CompletableFuture<?> giveUp(long instance, CommitLevel level);

  /**
   * Makes a commit on {@code instance}, which is in life {@code life}, that no other copy has (H2).
   * Yields the instance only if that is durable, and if commits wait for a standby that is named.
   *
   * @param fresh granted to nobody. It numbers the commit.
   */
  CompletableFuture<Sighting> admit(long instance, long life, Token fresh);

  /**
   * Like {@link #admit}, for a recovery, whose token is in no controller's log yet (H9). A store
   * whose recoveries can fail between this and the fence must first raise its highest token.
   */
  default CompletableFuture<Sighting> admitBefore(long instance, long life, Token fence) {
    return admit(instance, life, fence);
  }

  /**
   * Notes on the primary {@code host} that it may be used (H6), and yields it as {@link #compare}
   * does. Later looks turn there, unless it lacks {@code wanted} while another is in use. It is
   * unfit if the store's address has no such host.
   */
  CompletableFuture<Sighting> adopt(String host, CommitLevel wanted);

  /**
   * Whether the store's address leads to {@code instance} at some moment after this call (H11). If
   * it leads to another, later looks turn there. It never fails.
   */
  default CompletableFuture<Boolean> isStillNamed(long instance) {
    return CompletableFuture.completedFuture(true);
  }

  /** Whether the latest login that asked for {@code instance} met another one (H11). */
  default boolean hasNameLeft(long instance) {
    return false;
  }

  /**
   * Finds out whether the admitted instance takes commits, for the gate's {@link Gate#problem}. It
   * also notes there under which name it is used, and whether it has had a standby (H6, H9).
   */
  void review(long instance);

  /**
   * Starts life number {@code life} on the tables of {@code instance}, and voids every guard, with
   * a floor of at least {@code floor} (H4, G6). An {@link #admit} must follow before it is used.
   */
  CompletableFuture<Sighting> beginLife(long instance, long life, Token floor);
}
