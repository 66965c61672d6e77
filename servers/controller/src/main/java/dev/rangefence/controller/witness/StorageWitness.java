package dev.rangefence.controller.witness;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.controller.leader.Charter;
import dev.rangefence.controller.leader.LeaderTerm;
import dev.rangefence.controller.state.Command;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.controller.state.Doubts;
import dev.rangefence.controller.state.Halt;
import dev.rangefence.controller.witness.TokenSearch.Findings;
import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.Store;
import dev.rangefence.store.StoreUnavailable;
import dev.rangefence.store.history.RestorableStore;
import dev.rangefence.store.history.Ruling;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has storage vouch for one leader, before it acts and then once a second (I4).
 *
 * <pre>
 * no id --'create' on unused storage, or 'recover'--> identified --no token in storage--> begun
 * begun --storage has no token above the last one issued--> vouched for
 * any   --storage has one, or is another cluster's--> halted --'recover', or it is put right--> begun
 * </pre>
 *
 * <p>Controllers cannot tell a restart from a restore, but storage can. A server serves a range
 * only after the controllers have recorded that its guard is in (I5). So if a forgotten grant was
 * ever used, its token was in storage before this leader took over, and the first look finds it.
 * Tokens that were forgotten and never used are skipped.
 *
 * <p>That argument holds for each position by itself, so a leader need not wait for a silent group.
 * It first commits that group's positions as {@link Doubts}, and takes them out as the group
 * answers (I7). Only founding, recovering and ending a halt need an answer from every group.
 *
 * <p>Nodes that have lost their disks look just like new ones, so only an operator can say that
 * there is no cluster yet (I8). That word is used by the next look, or not at all. Disks that have
 * gone back to just after it look like a crash at that moment, so a leader that finds a founding
 * unfinished waits for the word again.
 *
 * <p>A halt is written to the log, so that every controller reports it. It lasts only as long as
 * its cause: no token is issued meanwhile, so waiting cannot hide it.
 */
public final class StorageWitness {
  private static final Logger LOG = System.getLogger(StorageWitness.class.getName());
  private static final Duration TICK = Duration.ofMillis(50);
  private static final Duration LOOK_PAUSE = Duration.ofSeconds(1);

  /** Longer than an election in storage. The next leader may have a better link to it. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** Longer than the cache servers take to notice and report an outage of storage. */
  private static final Duration PATIENCE_ONCE_VOUCHED = Duration.ofSeconds(7);

  /**
   * A new cluster starts at a random token, so that a version from an earlier cluster matches one
   * of this cluster's with odds below 1 in 10^11 (I2).
   */
  private static final long FIRST_TOKENS = 1L << 37;

  /**
   * One that is founded closed starts this much higher, so that the first thing which storage holds
   * of it says so (I9). That leaves it a quarter of all tokens, and others need as many to get
   * here.
   */
  private static final long CLOSED_TOKENS = 2 * FIRST_TOKENS;

  private static final int MIN_SKIP = 1 << 16;
  private static final int RECOVERY_SKIP = 1 << 28;

  /** The controller that this witness speaks to. */
  public interface Listener {
    /** This leader is about to create a cluster, or to take over one whose controllers are lost. */
    default void onTakingCluster() {}

    /** The leader may now act. After a halt, this comes again. */
    void onVouched();

    /** A look that began at {@code wallMillis} found the cluster at work (I3). */
    void onAgreed(ClusterId cluster, long wallMillis);

    /** Some storage groups have now missed two looks in a row, while others answer. */
    void onSilent(List<Interval> positions);

    /** Whether most of the cache servers that own ranges say that storage answers them. */
    boolean serversReachStorage();

    /** Whether some voter has yet to answer this leader, or was away for long before it did. */
    boolean missedAVoter();

    /** Whether the next leader may have forgotten map epochs that are still in use. */
    boolean needsNewMap();

    /** Whether this process has seen these controllers at work, so they are no restored copy. */
    boolean hasSeenThemWork();
  }

  private final Address self;
  private final LeaderTerm leaderTerm;
  private final ControllerState state;
  private final ControllerSettings settings;
  private final Affiliation affiliation;
  private final StorageSurvey survey;
  private final Store store;
  private final StorageContact contact;
  private final Listener listener;
  private final List<Runnable> afterNextLook = new ArrayList<>();
  private final DatabaseCheck databaseCheck;
  private @Nullable Recovery recovery;
  private AdminMessage.@Nullable Create word;
  private volatile boolean awaitsWord;
  private boolean tookWord;
  private boolean recoveryWanted;
  private boolean readingCharter;
  private boolean replaced;

  /** The cluster that the latest request to recover has named, if any. */
  private @Nullable ClusterId meant;

  private boolean vouched;
  private boolean looking;
  private boolean disputed;
  private boolean sawAll;
  private final long ledSinceNanos;

  /** When this leader last heard of storage, or of a part of it, for the first time. */
  private long foundNanos;

  private long lookedNanos;
  private long lookedWallMillis;
  private long waitingSinceNanos;
  private int failedLooks;
  private volatile @Nullable String trouble;
  private volatile @Nullable String waitingFor = "storage has yet to answer";

  /** {@code term} must be its own: the witness outlasts the leaders that it vouches for. */
  public StorageWitness(
      Address self,
      LeaderTerm leaderTerm,
      ControllerState state,
      ControllerSettings settings,
      Affiliation affiliation,
      StorageSurvey survey,
      Store store,
      StorageContact contact,
      Listener listener) {
    this.self = self;
    this.leaderTerm = leaderTerm;
    this.state = state;
    this.settings = settings;
    this.affiliation = affiliation;
    this.survey = survey;
    this.store = store;
    this.contact = contact;
    this.listener = listener;
    this.databaseCheck = new DatabaseCheck(leaderTerm);
    this.ledSinceNanos = leaderTerm.nanos();
    this.foundNanos = ledSinceNanos;
    this.waitingSinceNanos = ledSinceNanos;
    leaderTerm.every(TICK, this::tick);
    leaderTerm.soon(this::tick);
  }

  /** What keeps storage from vouching, or null once it has. For any thread. */
  public @Nullable String waitingFor() {
    return waitingFor;
  }

  /** What of storage has stopped answering a leader that acts, or null. For any thread. */
  public @Nullable String trouble() {
    return trouble;
  }

  /**
   * Runs {@code task} if a look that starts after this call hears every group, and finds nothing
   * wrong.
   */
  public void afterNextLook(Runnable task) {
    afterNextLook.add(task);
  }

  /** For any thread. */
  public DatabaseCheck databaseCheck() {
    return databaseCheck;
  }

  /** Whether the last look found no cluster, so that one can be created. For any thread. */
  public boolean awaitsWord() {
    return awaitsWord;
  }

  /** Has the next look found a cluster, if it still finds none. */
  public void create(AdminMessage.Create request) {
    word = request;
  }

  /**
   * Says that a replica is out between two histories (G9). If its group has stopped, the next look
   * halts the controllers, since hits would go on showing a history that may be the abandoned one.
   */
  public void noteDispute() {
    disputed = failedLooks > 0 || !sawAll;
  }

  /** Starts a recovery unless one is under way, and says how far it has got. */
  public String recover(@Nullable ClusterId named) {
    meant = named;
    recoveryWanted = true;
    return recovery != null
        ? recovery.progress()
        : Objects.requireNonNullElse(waitingFor, "starting");
  }

  /**
   * Starts a recovery that no operator has asked for. It would fence any other controllers, so
   * storage's charter must name none (I12). Call it again until the halt has changed.
   */
  public void recoverUnlessReplaced() {
    if (!readingCharter && !replaced) {
      readingCharter = true;
      Charter.newestIn(store)
          .whenComplete((found, failure) -> {
            readingCharter = false;
            if (failure == null && state.witnessState().halt() == Halt.VOTER_AWAY) {
              meant = null;
              replaced = found.filter(this::namesOthers).isPresent();
              recoveryWanted |= !replaced;
            }
          });
    }
  }

  private boolean namesOthers(Charter charter) {
    return !leaderTerm.controllers().containsAll(charter.voters());
  }

  /**
   * Whether a lease that controllers in this one's place granted, and of which neither the state
   * nor storage has a trace, has run out (I3, G6). Storage may have prolonged it until it was
   * replaced or lost its guards (L10), which shows only once every group has answered.
   */
  public boolean hasOutlastedEarlierLeases() {
    return state.doubts().isEmpty()
        && leaderTerm.passed(settings.leaseTerm().plus(LeaseMessage.FENCE_GRACE), ledSinceNanos)
        && leaderTerm.passed(LeaseMessage.FENCE_GRACE, foundNanos);
  }

  public void close() {
    leaderTerm.end();
    if (recovery != null) {
      recovery.cancel();
    }
  }

  private void tick() {
    boolean settled =
        vouched
            || (awaitsWord && word == null)
            || (state.witnessState().halt() != null && !recoveryWanted);
    if (!looking
        && (!settled || !afterNextLook.isEmpty() || leaderTerm.passed(LOOK_PAUSE, lookedNanos))) {
      look();
    }
    if (vouched && failedLooks > 1) {
      giveWayIfCutOff();
    } else if (settled
        || recoveryWanted
        || state.witnessState().cluster() == null
        || !state.hasBegun()) {
      waitingSinceNanos = leaderTerm.nanos();
    } else if (leaderTerm.passed(PATIENCE, waitingSinceNanos)) {
      waitingSinceNanos = leaderTerm.nanos();
      leaderTerm.abdicate("storage does not answer this controller");
    }
  }

  /** When storage answers nobody, the next leader would do no better, and could not even act. */
  private void giveWayIfCutOff() {
    if (!listener.serversReachStorage()) {
      waitingSinceNanos = leaderTerm.nanos();
    } else if (leaderTerm.passed(PATIENCE_ONCE_VOUCHED, waitingSinceNanos)) {
      waitingSinceNanos = leaderTerm.nanos();
      leaderTerm.abdicate("storage answers the cache servers, but not this controller");
    }
  }

  private void look() {
    looking = true;
    lookedNanos = leaderTerm.nanos();
    List<Runnable> waiting = List.copyOf(afterNextLook);
    afterNextLook.clear();
    lookedWallMillis = leaderTerm.loop().clock().wallMillis();
    ClusterId ours = state.witnessState().cluster();
    AdminMessage.Create given = word;
    word = null;
    leaveFormerDatabase()
        .thenCompose(_ -> survey.survey(ours))
        .thenComposeAsync(
            found -> ours == null ? identify(found, given) : examine(ours, found, given),
            leaderTerm::soon)
        .whenCompleteAsync(
            (_, failure) -> {
              looking = false;
              noteTrouble(failure);
              if (failure != null) {
                awaitsWord = false;
                afterNextLook.addAll(waiting);
                waitingFor = vouched ? null : describe(Causes.unwrap(failure));
              } else if (vouched && ours != null) {
                listener.onAgreed(ours, lookedWallMillis);
                waiting.forEach(sawAll ? Runnable::run : afterNextLook::add);
              } else if (state.witnessState().halt() == null) {
                afterNextLook.addAll(waiting);
              }
            },
            leaderTerm::soon);
  }

  /**
   * A former database can have tokens above those of its restored successor, and so cause a halt. A
   * look turns to the host that has the level. Restored controllers must not: theirs may be on a
   * former database alone.
   */
  private CompletableFuture<?> leaveFormerDatabase() {
    Halt halt = state.witnessState().halt();
    if (store instanceof RestorableStore database
        && (halt == Halt.STATE_OLD || halt == Halt.VOTER_AWAY)
        && listener.hasSeenThemWork()) {
      database.gate().follow(new Ruling.Open(state.database().id(), state.database().level()));
      return database.look();
    }
    return completedFuture(null);
  }

  /** One failed look may have met an election. */
  private void noteTrouble(@Nullable Throwable failure) {
    failedLooks = failure == null || !vouched ? 0 : failedLooks + 1;
    if (failure != null && failedLooks > 1) {
      String store = this.store instanceof RestorableStore ? "the database" : "storage";
      trouble =
          store
              + " does not answer this controller, so no range can change owners ("
              + Causes.unwrap(failure).getMessage()
              + ")";
    } else if (vouched && !state.doubts().isEmpty()) {
      trouble = "some storage groups have yet to answer, so their ranges cannot change owners";
    } else {
      trouble = null;
    }
  }

  private static String describe(Throwable failure) {
    return failure instanceof StoreUnavailable
        ? "no range is granted until storage has answered, so see to its health ("
            + failure.getMessage()
            + ")"
        : String.valueOf(failure.getMessage());
  }

  /** Takes storage's id, or draws one for storage that is new or from before there were ids. */
  private CompletableFuture<Void> identify(
      StorageSurvey.Finding found, AdminMessage.@Nullable Create given) {
    ClusterId onDisk = affiliation.id();
    boolean servedBefore =
        state.ranges().all().stream().anyMatch(range -> range.shownToken().isAbove(Token.NONE));
    if ((onDisk != null && !onDisk.equals(found.cluster())) || (servedBefore && !found.used())) {
      return halt(Halt.OTHER_STORAGE);
    } else if (found.used() && !state.hasBegun() && !isToRecover(found)) {
      return halt(Halt.STATE_LOST);
    } else if (!found.used() && !isWord(given)) {
      return awaitWord();
    }
    ClusterId id = found.cluster() != null ? found.cluster() : drawId();
    return found.used() && !state.hasBegun() && onDisk == null
        ? survey
            .idToRecover(id, this::drawId)
            .thenComposeAsync(own -> take(own, found, given), leaderTerm::soon)
        : take(id, found, given);
  }

  /** Storage may have changed since the request was checked. */
  private boolean isToRecover(StorageSurvey.Finding found) {
    return recoveryWanted && (meant == null || meant.equals(found.cluster()));
  }

  private CompletableFuture<Void> take(
      ClusterId id, StorageSurvey.Finding found, AdminMessage.@Nullable Create given) {
    LOG.log(Level.INFO, "the cluster's id is " + id);
    foundNanos = leaderTerm.nanos();
    listener.onTakingCluster();
    takeWord();
    return commit(
        found.used()
            ? new Command.Identify(id, false)
            : new Command.Create(id, given != null && given.closed(), ClusterVersion.CURRENT));
  }

  private ClusterId drawId() {
    Loop loop = leaderTerm.loop();
    return ClusterId.draw(loop.random(), loop.clock().wallMillis()).foundedAt(self);
  }

  private void takeWord() {
    tookWord = true;
    awaitsWord = false;
    waitingFor = "storage has yet to answer";
  }

  private boolean mayFinishFounding() {
    return tookWord || !state.witnessState().storageIsNew();
  }

  private static boolean isWord(AdminMessage.@Nullable Create given) {
    return given != null;
  }

  /** Storage that caused a halt may have been emptied since. */
  private CompletableFuture<Void> awaitWord() {
    if (state.witnessState().halt() != null) {
      return commit(new Command.SetHalt(null));
    } else if (!awaitsWord) {
      LOG.log(Level.WARNING, AdminMessage.NotCreated.ADVICE);
    }
    awaitsWord = true;
    waitingFor = AdminMessage.NotCreated.ADVICE;
    return completedFuture(null);
  }

  private CompletableFuture<Void> examine(
      ClusterId ours, StorageSurvey.Finding found, AdminMessage.@Nullable Create given) {
    boolean onRecord = survey.disputed().orElse(state.witnessState().halt() == Halt.OTHER_STORAGE);
    boolean trusted = ours.equals(found.cluster()) && !disputed && !onRecord;
    disputed = false;
    return trusted
        ? TokenSearch.run(store, state, vouched)
            .thenComposeAsync(tokens -> judge(tokens, given), leaderTerm::soon)
        : halt(Halt.OTHER_STORAGE);
  }

  private CompletableFuture<Void> judge(Findings found, AdminMessage.@Nullable Create given) {
    Halt halt = state.witnessState().halt();
    boolean rebuilding = recoveryWanted || halt == Halt.REBUILDING;
    if (vouched && !sawAll && !isBehind(found)) {
      listener.onSilent(found.silent());
    }
    sawAll = found.isComplete();
    if (!isBehind(found)) {
      contact.note(lookedNanos, lookedWallMillis);
    }
    if (isBehind(found) && !rebuilding && !wasLent(found.highest())) {
      return haltAsOld();
    } else if (!sawAll && (isBehind(found) || halt != null || !state.hasBegun())) {
      throw StoreUnavailable.unreachable("this step needs every storage group");
    } else if (isBehind(found)) {
      Token highest = found.highest().max(state.lastToken());
      return halt(Halt.REBUILDING).thenCompose(_ -> rebuild(highest));
    } else if (!state.hasBegun()) {
      if (!state.witnessState().storageIsNew() && !state.closed()) {
        // It has never served, and the lost controllers alone knew whether it was to be loaded.
        return commit(new Command.SetClosed(true));
      } else if (!mayFinishFounding() && !isWord(given)) {
        return awaitWord();
      }
      takeWord();
      if (!hasOutlastedEarlierLeases()) {
        waitingFor = "waiting out the leases of any cluster that was here before";
        return completedFuture(null);
      }
      return commit(new Command.Reset(settings.ranges(), settings.sharder(), firstToken()));
    }
    return doubt(found.silent()).thenCompose(_ -> vouched ? completedFuture(null) : vouch());
  }

  /** A group that has vouched for this leader once may fall silent without harm. */
  private CompletableFuture<Void> doubt(List<Interval> silent) {
    Doubts doubts = state.doubts();
    List<Interval> left =
        vouched ? silent.stream().flatMap(part -> doubts.within(part).stream()).toList() : silent;
    if (left.equals(doubts.within(Interval.ALL))) {
      return completedFuture(null);
    }
    LOG.log(
        Level.INFO,
        left.isEmpty()
            ? "every storage group has now answered"
            : "some storage groups are silent, and their ranges get no new owners until they"
                + " answer");
    foundNanos = leaderTerm.nanos();
    return commit(new Command.Doubt(left));
  }

  private CompletableFuture<Void> haltAsOld() {
    Halt old = listener.missedAVoter() && !replaced ? Halt.VOTER_AWAY : Halt.STATE_OLD;
    return halt(state.hasBegun() ? old : Halt.STATE_LOST);
  }

  /**
   * An earlier release installed a move's token before it issued it. Storage that it left in that
   * step is one token ahead of sound controllers, and must open without an operator. That move may
   * also have been recorded, served and forgotten, so only a rebuild is safe.
   */
  private boolean wasLent(Token highest) {
    return !vouched
        && state.witnessState().halt() == null
        && state.hasBegun()
        && highest.equals(state.lastToken().next());
  }

  private CompletableFuture<Void> vouch() {
    foundNanos = leaderTerm.nanos();
    return leaderTerm
        .commit(
            new Command.Vouch(
                leaderTerm.raftTerm(), skipFrom(state.lastToken()), listener.needsNewMap()))
        .thenRun(() -> {
          vouched = true;
          recoveryWanted = false;
          waitingFor = null;
          listener.onVouched();
        });
  }

  private CompletableFuture<Void> commit(Command command) {
    return leaderTerm.commit(command).thenAccept(_ -> {});
  }

  private static boolean isBehind(Findings found) {
    return found.foreign();
  }

  private Token firstToken() {
    long lowest = state.closed() ? CLOSED_TOKENS : 0;
    return skipFrom(new Token(lowest + leaderTerm.loop().random().nextLong(FIRST_TOKENS)));
  }

  /** The skip is random in part, so that two restores of one copy do not go on alike. */
  private Token skipFrom(Token token) {
    long forgotten = MIN_SKIP + 4L * Math.max(settings.ranges(), state.ranges().size());
    return new Token(token.value() + forgotten + leaderTerm.loop().random().nextInt(MIN_SKIP));
  }

  private CompletableFuture<Void> halt(Halt cause) {
    vouched = false;
    tookWord = false;
    awaitsWord = false;
    recoveryWanted = false;
    waitingFor = cause.advice();
    if (state.witnessState().halt() == cause) {
      return completedFuture(null);
    }
    return leaderTerm
        .commit(new Command.SetHalt(cause))
        .thenRun(() -> LOG.log(Level.WARNING, cause.advice()));
  }

  private Token aboveHeard(Token fence) {
    Token heard = databaseCheck.highestHeard();
    return fence.isAbove(heard) ? fence : leapFrom(heard);
  }

  /**
   * Storage may have gone back as well, so the versions that follow must be hard to hit by chance.
   */
  private Token leapFrom(Token token) {
    return skipFrom(new Token(token.value() + leaderTerm.loop().random().nextInt(RECOVERY_SKIP)));
  }

  private CompletableFuture<Void> rebuild(Token highest) {
    Token fence = leapFrom(highest);
    databaseCheck.hear(state.database().level());
    Inheritance inheritance =
        new Inheritance(leaderTerm, state, store, survey, fence, highest.value() >= CLOSED_TOKENS);
    Recovery running =
        new Recovery(
            leaderTerm, store, fence, () -> inheritance.take(settings.sharder()), databaseCheck);
    recovery = running;
    int ranges = state.hasBegun() ? state.targetRanges() : settings.ranges();
    return running
        .outlastEarlierLeases()
        .thenCompose(
            _ -> leaderTerm.commit(new Command.Reset(ranges, state.sharderOn(), aboveHeard(fence))))
        .thenRun(() ->
            LOG.log(
                Level.WARNING, "the controllers were rebuilt from storage, above token " + fence))
        .whenComplete((_, _) -> recovery = null);
  }
}
