package dev.rangefence.cache.owner;

import static java.util.Objects.requireNonNull;

import dev.rangefence.cache.owner.HeldRange.Stage;
import dev.rangefence.cache.owner.Tenure.Phase;
import dev.rangefence.control.lease.Deed;
import dev.rangefence.control.lease.Grant;
import dev.rangefence.control.lease.GuardInstaller;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.PositionTable;
import dev.rangefence.store.Guard;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ranges that this server has been granted, from grant to release.
 *
 * <pre>
 * grant --install, recorded--> serving --Release--> recalling --> tenure ends --> draining --> released
 * </pre>
 *
 * <p>While a lease lasts, the controller takes a range from it only after the server has confirmed
 * its release. So a position that was never released here is unbroken, however its range was split,
 * merged or given fresh tokens, and whatever changes were missed between sessions. A released
 * position comes back only under a new token, which voids the confirmation if it is still on its
 * way (L5). It then begins a new tenure, which serves only once that token is in (L6), and the
 * controllers have recorded that. Storage then knows of every tenure that restored controllers
 * could have forgotten (I5).
 *
 * <p>One loop changes this. The methods that say so may be called from any thread.
 */
final class Holdings implements GuardInstaller.Listener {
  /** Leaves a million writes' time for a fresh token to arrive. */
  private static final long SEQUENCE_TO_RENEW_AT = Version.MAX_SEQUENCE - (1 << 20);

  private final Loop loop;
  private final LeaseKeeper keeper;
  private final Supplier<DataPath> dataPath;
  private final Confirmations confirmations;
  private final StorageWatch storageWatch;
  private final GuardInstaller installer;
  private final LostGuards lostGuards;
  private Token highestGranted = Token.NONE;
  private final Tenures tenures;
  private final Fallbacks fallbacks;

  /** Those that have been granted while the map names a live lease, until they serve. */
  private final Set<HeldRange> arriving = new LinkedHashSet<>();

  private final Set<HeldRange> awaitingTerm = new LinkedHashSet<>();
  private volatile PositionTable<HeldRange> ranges = PositionTable.empty();

  Holdings(
      Loop loop,
      Store store,
      LeaseKeeper keeper,
      Supplier<DataPath> dataPath,
      Confirmations confirmations,
      StorageWatch storageWatch,
      Tenures tenures,
      Fallbacks fallbacks) {
    this.tenures = tenures;
    this.fallbacks = fallbacks;
    this.loop = loop;
    this.keeper = keeper;
    this.dataPath = dataPath;
    this.confirmations = confirmations;
    this.storageWatch = storageWatch;
    this.installer = new GuardInstaller(loop, store, this);
    this.lostGuards =
        new LostGuards(loop, range -> wantToken(range, range.refusedUpTo()), this::lacksGuardAt);
  }

  /** For any thread. */
  @Nullable Tenure tenureAt(long position) {
    return tenures.at(position);
  }

  /** For any thread. */
  @Nullable Interval rangeAt(long position) {
    HeldRange range = ranges.get(position);
    return range == null ? null : range.deed.interval();
  }

  /** For any thread. */
  @Nullable Version nextVersion(Tenure tenure, long position) {
    // The range is read first. Otherwise a pause here could hand a later tenure's token to a write
    // that only the earlier tenure knows of.
    HeldRange range = heldOrReleasedAt(position);
    Token token = range == null ? Token.NONE : range.writeToken();
    if (range != null && !range.wantsToken() && range.refusedUpTo().isAbove(Token.NONE)) {
      loop.execute(() -> wantToken(range, range.refusedUpTo()));
    }
    if (range == null
        || !range.guardIn()
        || tenure.phaseAt(position) != Phase.SERVING
        || !tenure.isLeasedAt(position)) {
      return null;
    }
    long sequence = range.use.sequence.incrementAndGet();
    if (sequence >= SEQUENCE_TO_RENEW_AT && !range.wantsToken()) {
      loop.execute(() -> wantToken(range, Token.NONE));
    }
    return sequence > Version.MAX_SEQUENCE ? null : Version.of(token, (int) sequence);
  }

  /**
   * For any thread. A token counts only once its guard is in, as the last owner may still write.
   */
  long lastVersion(long position) {
    HeldRange range = heldOrReleasedAt(position);
    return range == null || !range.guardIn()
        ? 0
        : Version.of(
                range.writeToken(), (int) Math.min(range.use.sequence.get(), Version.MAX_SEQUENCE))
            .value();
  }

  /** For any thread. Storage refuses every token up to {@code highest} in {@code interval}. */
  void guardsRefused(Interval interval, Token highest) {
    List<HeldRange> refused = new ArrayList<>();
    for (HeldRange range : ranges.values(interval)) {
      if (range.guardRefused(highest)) {
        refused.add(range);
      }
    }
    if (!refused.isEmpty()) {
      loop.execute(() -> lostGuards.add(refused));
    }
  }

  private boolean lacksGuardAt(HeldRange former) {
    HeldRange range = ranges.get(former.deed.interval().first());
    return range != null && range.stage() == Stage.HELD && (range.wantsToken() || !range.guardIn());
  }

  void retireToken(long position, Token token) {
    for (HeldRange range : ranges.values(Interval.at(position))) {
      if (range.deed.token().equals(token)) {
        wantToken(range, Token.NONE);
      }
    }
  }

  /** For any thread. */
  void noteDelete(long position) {
    HeldRange range = ranges.get(position);
    if (range != null) {
      range.use.leftTombstone = true;
    }
  }

  /** Replaces old tokens where that pays, in the ranges that start in {@code slice}. */
  void retireOldTokens(Interval slice, Duration age) {
    for (HeldRange range : ranges.values(slice)) {
      if (slice.contains(range.deed.interval().first())
          && range.use.isWorthReplacing()
          && loop.clock().nanos() - range.issuedNanos >= age.toNanos()) {
        wantToken(range, Token.NONE);
      }
    }
  }

  /** The ranges that reach into {@code interval} and whose guards should stand. */
  Stream<HeldRange> guardedIn(Interval interval) {
    return ranges.values(interval).stream()
        .filter(range -> range.wasGuarded() && range.stage() == Stage.HELD);
  }

  int roughCount() {
    return ranges.roughSize();
  }

  boolean isHeld(HeldRange range) {
    return range.stage() == Stage.HELD && range.equals(find(range.deed));
  }

  /** Storage has said that a guard of {@code range} does not name this lease. */
  void guardDenied(HeldRange range) {
    lostGuards.add(List.of(range));
  }

  /** Whether {@code grant} is older than one that this lease has had, and is not what it holds. */
  boolean isPast(Grant grant) {
    Deed deed = grant.deed();
    HeldRange held = ranges.get(deed.interval().first());
    boolean current =
        held != null
            && held.deed.token().equals(deed.token())
            && held.deed.interval().contains(deed.interval());
    return !current && !deed.token().isAbove(highestGranted);
  }

  void endLease() {
    fallbacks.onLeaseEnded();
    revoke(Interval.ALL);
    highestGranted = Token.NONE;
  }

  /** Throws unless every tenure lies in a held range, under {@code lease}, in a phase that fits. */
  void checkInvariants(Lease lease) {
    ranges.forEach(
        Interval.ALL,
        (run, range) -> {
          Invariant.check(run.equals(range.deed.interval()), "a range is held whole");
          Invariant.check(!range.deed.token().isAbove(highestGranted), "a held token was granted");
        });
    tenures.forEach((run, tenure) -> {
      for (long position : List.of(run.first(), run.last())) {
        HeldRange range = heldOrReleasedAt(position);
        Stage stage = range == null ? Stage.RELEASED : range.stage();
        Invariant.check(
            stage == Stage.RESUMED || tenure.lease().equals(lease), "a tenure ends with its lease");
        Invariant.check(
            stage == Stage.HELD || stage == Stage.RECALLING || stage == Stage.RESUMED,
            "a tenure ends before its range is released (L6)");
        Invariant.check(tenure.phaseAt(position) != Phase.ENDED, "an ended tenure is not listed");
        Invariant.check(
            stage != Stage.RECALLING || tenure.phaseAt(position) != Phase.SERVING,
            "a range that is being recalled takes no writes (L6)");
      }
    });
  }

  /** Starts a session: takes {@code grants} as all there is, and repeats what is unconfirmed. */
  void reset(List<Grant> grants, Lease lease) {
    IntervalMap<Boolean> granted = new IntervalMap<>();
    grants.forEach(grant -> granted.put(grant.deed().interval(), true));
    change(granted.gaps(Interval.ALL), grants, lease);
    for (HeldRange range : ranges.values(Interval.ALL)) {
      range.endPrompt();
      confirm(range);
    }
  }

  void change(List<Interval> revoked, List<Grant> grants, Lease lease) {
    fallbacks.withdraw();
    PositionTable<HeldRange> before = ranges;
    revoked.forEach(this::revoke);
    Map<Token, TokenUse> uses = new HashMap<>();
    for (Grant grant : grants) {
      // A server may first hear of a token after its range was split.
      TokenUse use = uses.computeIfAbsent(grant.deed().token(), _ -> new TokenUse());
      accept(grant, before.values(grant.deed().interval()), use, lease);
    }
  }

  /** Drops {@code interval} with no recall: it was released before, or the lease is over. */
  private void revoke(Interval interval) {
    endTenures(interval);
    ranges.values(interval).forEach(this::drop);
    ranges = ranges.with(interval, null);
  }

  private void drop(HeldRange range) {
    range.cancelInstall();
    arriving.remove(range);
  }

  private void accept(Grant grant, List<HeldRange> replaced, TokenUse use, Lease lease) {
    Deed deed = grant.deed();
    highestGranted = highestGranted.max(deed.token());
    HeldRange same =
        replaced.stream()
            .filter(old -> old.deed.token().equals(deed.token()))
            .findFirst()
            .orElse(null);
    if (same != null && same.deed.equals(deed)) {
      if (same.hearFenced(grant.fenced())) {
        serveIfFenced(same);
      }
      return;
    }
    replaced.forEach(this::drop);
    HeldRange range =
        same == null ? HeldRange.granted(grant, use, loop.clock().nanos()) : same.split(grant);
    returnedBy(grant, replaced).ifPresent(range::returnsFrom);
    fallbacks.forget(deed.interval());
    if (range.arrivesBy() != null) {
      arriving.add(range);
    }
    ranges = ranges.with(deed.interval(), range);

    if ((same != null && same.stage() != Stage.HELD) || !fallbacks.admit(grant)) {
      recall(range);
      return;
    }
    if (grant.fenced() && areServed(replaced, deed.interval())) {
      range.continueService();
    }
    tenures.begin(deed.interval(), grant.firstEpoch(), lease);
    if (replaced.stream().anyMatch(old -> old.stage() == Stage.RECALLING)) {
      recall(range);
    } else if (!range.guardIn()) {
      range.install(installer.install(deed, keeper.holder()));
    } else {
      serveIfFenced(range);
    }
  }

  /** The range that {@code grant} returns, if it could have fallen back here until now (M7). */
  private Optional<HeldRange> returnedBy(Grant grant, List<HeldRange> replaced) {
    CacheServer self = keeper.self();
    if (grant.fenced() || self == null || self.id() != grant.shownOwner()) {
      return Optional.empty();
    }
    Interval interval = grant.deed().interval();
    return Stream.concat(replaced.stream(), Stream.ofNullable(fallbacks.rangeAt(interval.first())))
        .filter(old -> old.mayFallBack() && old.deed.interval().contains(interval))
        .findFirst();
  }

  private static boolean areServed(List<HeldRange> ranges, Interval interval) {
    return Suspensions.without(
            List.of(interval),
            ranges.stream().filter(HeldRange::hasServed).map(old -> old.deed.interval()).toList())
        .isEmpty();
  }

  @Override
  public void installed(Deed deed, Token replaced) {
    HeldRange range = find(deed);
    if (range != null) {
      range.installed();
      confirm(range);
      dataPath.get().installed(deed.interval(), replaced);
      serveIfFenced(range);
    }
  }

  private void serveIfFenced(HeldRange range) {
    if (!range.guardIn() || !range.controllerKnowsFenced() || range.stage() != Stage.HELD) {
      return;
    }
    if (mayBeginToServe()) {
      arriving.remove(range);
      range.serve();
      if (tenures.guarded(range.deed.interval(), loop.clock().nanos())) {
        confirmations.serving(range.deed);
      }
      dataPath.get().writable(range.deed.interval());
    } else {
      awaitingTerm.add(range);
    }
  }

  /** L10: what storage has said of the other ranges says nothing of a new one. */
  private boolean mayBeginToServe() {
    return keeper.isInTerm();
  }

  /** Serves the ranges that became ready outside the controllers' term. */
  void serveAwaitingTerm() {
    List<HeldRange> ready = List.copyOf(awaitingTerm);
    awaitingTerm.clear();
    ready.stream().filter(range -> range.equals(find(range.deed))).forEach(this::serveIfFenced);
  }

  /**
   * Releases the ranges whose moves the term's end has cut short. One that is known to be recorded,
   * or has come back, falls back here (M6). The others' tokens are given up for good (M7). Returns
   * the unrecorded grants.
   */
  List<Grant> giveUpUnfinished() {
    Map<Grant, List<Interval>> unrecorded = new LinkedHashMap<>();
    for (HeldRange range : List.copyOf(arriving)) {
      boolean installing = range.controllerKnowsFenced() && !range.wasGuarded();
      if (!installing && arriving.remove(range) && range.stage() == Stage.HELD) {
        if (!range.controllerKnowsFenced()) {
          range.disownGuard();
          unrecorded
              .computeIfAbsent(requireNonNull(range.arrivesBy()), _ -> new ArrayList<>())
              .add(range.deed.interval());
        }
        recall(range);
      }
    }
    // The old owner has heard of no split, so it can take only the whole.
    List<Grant> unfinished =
        unrecorded.entrySet().stream()
            .filter(move ->
                Suspensions.without(List.of(move.getKey().deed().interval()), move.getValue())
                    .isEmpty())
            .map(Map.Entry::getKey)
            .toList();
    unfinished.forEach(grant -> fallbacks.onOffering(grant.deed()));
    return unfinished;
  }

  /**
   * Takes a token that was granted to another server while the map named this one, so that nobody
   * can have served in between.
   */
  boolean take(Deed offered, HolderId target) {
    HeldRange range = heldOrReleasedAt(offered.interval().first());
    // A write that the offered guard fenced may have earned the range that very token.
    if (range == null
        || !range.mayFallBack()
        || !range.deed.interval().equals(offered.interval())
        || range.deed.token().isAbove(offered.token())
        || (range.deed.equals(offered) && range.wasGuarded())
        || !fallbacks.take(range, new Guard(offered.token(), target))) {
      return false;
    }
    if (range.stage() == Stage.HELD) {
      recall(range); // The request to release never came.
    }
    return true;
  }

  /** Takes back a token that this server has offered, since its move was recorded after all. */
  void takeBack(Grant offered) {
    List<HeldRange> held = ranges.values(offered.deed().interval());
    if (held.stream()
        .allMatch(range -> range.deed.equals(offered.deed()) && range.stage() == Stage.RELEASED)) {
      HeldRange range =
          held.isEmpty() ? HeldRange.offered(offered, loop.clock().nanos()) : held.getFirst();
      fallbacks.takeBack(range, keeper.holder());
    }
  }

  /** Whether a fallback could begin at {@code position}, or a tenure is there. For any thread. */
  boolean mayServeAgain(long position) {
    return heldOrReleasedAt(position) != null;
  }

  @Override
  public void outranked(Deed deed, Token above) {
    HeldRange range = find(deed);
    if (range != null) {
      wantToken(range, above);
    }
  }

  @Override
  public void unanswered(long position) {
    storageWatch.watch(position);
  }

  private void wantToken(HeldRange range, Token above) {
    // If the range was split meanwhile, the deed still stands for both halves.
    if (!range.wantsToken() && range.stage() == Stage.HELD) {
      range.wantToken();
      confirmations.wantToken(range.deed, above);
    }
  }

  /** Tells the controller what it has yet to act on. Saying it twice does no harm. */
  private void confirm(HeldRange range) {
    if (range.stage() == Stage.RELEASED) {
      confirmations.released(range.deed, range.endPrompt());
      fallbacks.onReleased(range, keeper.holder());
    } else if (range.stage() == Stage.HELD && range.wantsToken()) {
      confirmations.wantToken(range.deed, Token.NONE);
    } else if (range.stage() == Stage.HELD && range.guardIn() && !range.controllerKnowsFenced()) {
      confirmations.installed(range.deed);
    }
  }

  /** Starts to give up a range, unless the request is for an earlier token. */
  void release(Deed deed) {
    HeldRange range = find(deed);
    if (range != null && range.stage() == Stage.HELD) {
      range.prompt();
      recall(range);
    }
  }

  /** Ends every tenure at once, and then gives up the ranges as if it had been asked to (H4). */
  void releaseAll() {
    fallbacks.withdraw();
    endTenures(Interval.ALL);
    ranges.values(Interval.ALL).stream()
        .filter(range -> range.stage() == Stage.HELD)
        .forEach(this::recall);
  }

  private void recall(HeldRange range) {
    range.recall();
    tenures.advance(range.deed.interval(), Phase.SERVING, Phase.RELEASING);
    dataPath.get().recall(range.deed.interval(), whileCurrent(range, () -> drain(range)));
  }

  private void drain(HeldRange range) {
    range.drain();
    if (range.wasGuarded()) {
      dataPath.get().leaving(range.deed, tenures.runsIn(range.deed.interval()));
    }
    endTenures(range.deed.interval());
    dataPath
        .get()
        .drain(
            range.deed.interval(),
            whileCurrent(
                range,
                () -> {
                  range.release();
                  confirm(range);
                }));
  }

  /** A range that replaces one in mid-release starts the release again, for its own interval. */
  private Runnable whileCurrent(HeldRange range, Runnable step) {
    return () ->
        loop.execute(() -> {
          if (find(range.deed) != null) {
            step.run();
          }
        });
  }

  private void endTenures(Interval interval) {
    if (tenures.end(interval)) {
      dataPath.get().ended(interval);
    }
  }

  private @Nullable HeldRange heldOrReleasedAt(long position) {
    HeldRange range = ranges.get(position);
    return range == null ? fallbacks.rangeAt(position) : range;
  }

  private @Nullable HeldRange find(Deed deed) {
    HeldRange range = ranges.get(deed.interval().first());
    return range != null && range.deed.equals(deed) ? range : null;
  }
}
