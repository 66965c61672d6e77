package dev.rangefence.cache.keys.writes;

import dev.rangefence.cache.keys.claims.Claims;
import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.Futures;
import dev.rangefence.cache.keys.listings.PrefixLeases;
import dev.rangefence.cache.leases.ReadLeases;
import dev.rangefence.cache.leases.WritePauses;
import dev.rangefence.cache.leases.WritePauses.Stage;
import dev.rangefence.cache.memory.Partition;
import dev.rangefence.cache.owner.Openness;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.cache.owner.Tenancy;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Absence;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Transaction;
import dev.rangefence.store.Stamp;
import dev.rangefence.store.Store;
import dev.rangefence.store.history.RestorableStore;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One write in one tenure, of one key or of many. It goes through these steps, and may wait at
 * each:
 *
 * <ol>
 *   <li>it claims the keys that it changes or checks, and the prefixes that it checks (B2);
 *   <li>its {@link Checks} are decided (C7, B3);
 *   <li>its client shows that it has outlived the writes that it would replace (C14);
 *   <li>new read leases on its keys are blocked and the existing ones recalled, while hits go on
 *       (R2);
 *   <li>it lets slow readers go first that have asked for a pause (S5);
 *   <li>a {@link Commit} marks all its keys and takes it to storage (C4, B1).
 * </ol>
 *
 * <p>The claim lasts until the commit has ended, so this server changes nothing that was checked.
 * Nor does any other: storage applies the commit only while this tenure's token is the guard. A
 * write that has to leave before step 6 keeps nothing, and is checked again if it comes back.
 */
public final class ClaimedWrite implements Claims.Claimant, Checks.Listener {
  /** What the claimed writes of one shard use. */
  public record Parts(
      Loop loop,
      Tenancy tenancy,
      Ownership ownership,
      Store store,
      Partition partition,
      Claims claims,
      Rivals rivals,
      ReadLeases leases,
      PrefixLeases prefixLeases,
      WritePauses pauses,
      Checks.Parts checks,
      Commit.Parts commits) {}

  private final Parts parts;
  private final Writes writes;
  private final PendingWrite write;
  private final Tenure tenure;
  private final Set<Key> changed;
  private final Claims.Claim claim;
  private final Checks checks;
  private final Attendance attendance;
  private boolean unsent = true;
  private boolean leasesBlocked;
  private boolean wasCalled;

  ClaimedWrite(Parts parts, Writes writes, PendingWrite write, Tenure tenure) {
    Transaction transaction = write.transaction();
    this.parts = parts;
    this.writes = writes;
    this.write = write;
    this.tenure = tenure;
    this.changed = keysOf(transaction.changes());
    this.checks = new Checks(parts.checks(), transaction, this);
    this.attendance = new Attendance(parts.loop(), parts.rivals(), write, tenure);
    this.claim =
        parts
            .claims()
            .create(tenure.id(), write.position(), changed, checks.keys(), checks.prefixes(), this);
  }

  private static Set<Key> keysOf(List<Change> changes) {
    if (changes.size() == 1) {
      return Set.of(changes.getFirst().key());
    }
    Set<Key> keys = LinkedHashSet.newLinkedHashSet(changes.size());
    changes.forEach(change -> keys.add(change.key()));
    return keys;
  }

  void start() {
    write.waitAt(this::release);
    if (parts.tenancy().mayAnswer(tenure, write.position())) {
      claim.submit();
      if (claim.isWaiting()) {
        attendance.callAhead();
      }
    } else {
      hold();
    }
  }

  boolean isUnsent() {
    return unsent;
  }

  PendingWrite pending() {
    return write;
  }

  Attendance attendance() {
    return attendance;
  }

  /** The reply for a commit with this version. */
  Reply committedAs(Version version) {
    return new Reply.Committed(version, checks.removed());
  }

  @Override
  public void granted() {
    if (mayGoOn()) {
      attendance.takeTurn();
      checks.start();
    }
    if (unsent && !checks.isEmpty()) {
      awaitChecks();
    }
  }

  /**
   * In a standing queue each write gets its claim just before its time is up. If it then held the
   * claim for a check that it cannot outlast, so would the next, and none would commit.
   */
  private void awaitChecks() {
    if (write.hasSpentMostOfItsTime()) {
      refuse(Decline.UNAVAILABLE);
    } else {
      write.noteProgress();
    }
  }

  @Override
  public void passed() {
    if (!mayGoOn()) {
      return;
    }
    if (changed.isEmpty()) {
      write.reply(committedAs(Version.ABSENT));
      release();
    } else {
      awaitProof();
    }
  }

  /** Before the recalls and the readers' pauses, so that a roll call's time costs them nothing. */
  private void awaitProof() {
    if (!mayGoOn()) {
      return;
    }
    Lineup lineup = attendance.isProven() ? null : new Lineup(this, parts.store());
    if (lineup != null && lineup.isEmpty()) {
      wasCalled = true;
      awaitClient(lineup.writes(), this::awaitProof);
    } else if (!wasCalled || !arrivesAgainAtAPause()) {
      recallLeases();
    }
  }

  /**
   * A roll call takes as long as a reader's round, so the write would spoil the very round for
   * which a pause has since been asked (S5).
   */
  private boolean arrivesAgainAtAPause() {
    wasCalled = false;
    return !write.isLastTry()
        && parts.pauses().holds(write.transaction(), Stage.ARRIVED, parts.loop(), this::awaitProof);
  }

  @Override
  public void failed(Key key, Version current) {
    if (mayGoOn()) {
      attendance.noteTurn(changed);
      long bound = parts.ownership().lastVersion(write.position());
      write.reply(
          new Reply.Conflict(key, current.isAbsent() ? Absence.of(current, bound) : current));
      release();
    }
  }

  @Override
  public void absenceFailed(Key key, Stamp stamp) {
    if (mayGoOn() && awaitsFreshToken(stamp.lastWrite().token())) {
      hold();
    } else {
      failed(key, stamp.boundedVersion());
    }
  }

  /**
   * A stamp with a token above this server's shows that its guard is not in. No read here can then
   * pass the check, so the write reports that and waits, as if storage had fenced it (G6).
   */
  private boolean awaitsFreshToken(Token stamped) {
    Token own = new Version(parts.ownership().lastVersion(write.position())).token();
    if (!stamped.isAbove(own)) {
      return false;
    }
    parts.ownership().guardRefused(write.position(), own);
    return parts.ownership().nextVersion(tenure, write.position()) == null; // It skips the line.
  }

  @Override
  public void undecided(Decline why) {
    refuse(why);
  }

  @Override
  public void progressed() {
    if (mayGoOn()) {
      write.noteProgress();
    }
  }

  /** The check of C1. If it fails, or time is up, the write leaves. */
  private boolean mayGoOn() {
    if (unsent && write.isOverdue()) {
      refuse(Decline.UNAVAILABLE);
    } else if (unsent && outlivesLoading()) {
      refuse(Decline.OPEN);
    } else if (unsent && !parts.tenancy().mayAnswer(tenure, write.position())) {
      hold();
    }
    return unsent;
  }

  /**
   * I9: whoever has taken an application's write of these keys had heard that the cluster is open.
   * If that was another server, this one heard it too before it was granted the range.
   */
  private boolean outlivesLoading() {
    return write.isByLoader() && parts.ownership().openness() != Openness.CLOSED;
  }

  private void recallLeases() {
    leasesBlocked = true;
    List<CompletableFuture<?>> recalls = new ArrayList<>(0);
    for (Key key : changed) {
      CompletableFuture<?> recall = parts.leases().block(key);
      if (!recall.isDone()) {
        recalls.add(recall);
      }
    }
    parts.prefixLeases().recall(write.position(), changed, recalls);
    if (recalls.isEmpty()) {
      awaitTurn();
    } else {
      Futures.whenDone(
          CompletableFuture.allOf(recalls.toArray(CompletableFuture<?>[]::new)),
          parts.loop(),
          (_, _) -> awaitTurn());
    }
  }

  private void awaitTurn() {
    if (!parts
        .pauses()
        .holds(write.transaction(), Stage.READY_FOR_STORAGE, parts.loop(), this::send)) {
      send();
    } else if (write.isLastTry()) {
      parts
          .loop()
          .schedule(write.nanosToSpare(), this::send); // No answer's truth rests on a pause.
    }
  }

  /** Sends this write, together with the unchecked writes of the same keys behind it (C5). */
  private void send() {
    if (!mayGoOn()) {
      return;
    } else if (RestorableStore.awaitsControllers(parts.store())) {
      refuse(Decline.UNRECORDED); // They have fallen silent while it waited (H8).
      return;
    }
    Lineup lineup = new Lineup(this, parts.store());
    if (lineup.isEmpty()) {
      awaitClient(lineup.writes(), this::send); // The follower that was to carry it has left.
      return;
    }
    parts.partition().announce(changed); // C12: other threads find their entries until the marks.
    try {
      commit(lineup.members(() -> parts.ownership().nextVersion(tenure, write.position())));
    } finally {
      parts.partition().announce(Set.of());
    }
  }

  /** Until its own client has answered a roll call, or that of a follower (C14). */
  private void awaitClient(List<ClaimedWrite> line, Runnable again) {
    boolean holdsOthersUp = claim.holdsOthersUp();
    if (attendance.isHopeless(holdsOthersUp)) {
      // From the back, or each would get the claim in turn, and look at all that are behind it.
      for (ClaimedWrite next : line.reversed()) {
        if (next.attendance.isHopeless(holdsOthersUp)) {
          next.refuse(Decline.UNAVAILABLE);
        }
      }
    } else {
      write.noteProgress();
      attendance.await(holdsOthersUp, line.size(), again);
    }
  }

  @Override
  public void awaited() {
    attendance.lookNow();
  }

  private void commit(List<Commit.Member> members) {
    if (members.isEmpty()) {
      hold();
      return;
    }
    for (Commit.Member member : members) {
      ClaimedWrite next = member.write();
      if (!next.equals(this)) {
        next.claim.join();
      }
      next.attendance.noteTurn(changed);
      next.leaveUnsent();
      next.write.goToStorage();
    }
    new Commit(parts.commits(), writes, tenure, members).start();
  }

  /** Whether an unchecked write of the same keys waits behind this one, with time to spare. */
  boolean hasPatientFollower() {
    ClaimedWrite follower = follower();
    return follower != null && follower.write.nanosToSpare() > 0;
  }

  @Nullable ClaimedWrite follower() {
    Claims.Claim next = claim.follower();
    return next != null
            && next.claimant() instanceof ClaimedWrite follower
            && follower.checks.isEmpty()
            && !follower.write.isOverdue()
            && !follower.outlivesLoading()
        ? follower
        : null;
  }

  void holdIfTenureEnded() {
    if (unsent && !parts.tenancy().isUnbroken(tenure, write.position())) {
      hold();
    }
  }

  private void hold() {
    writes.hold(write);
    release();
  }

  private void refuse(Decline why) {
    writes.refuse(write, why.refusal(), why.cause());
    release();
  }

  private void leaveUnsent() {
    if (unsent) {
      unsent = false;
      writes.left(this);
    }
  }

  /** Lets the writes behind it go ahead. They block leases first, so none is granted in between. */
  void release() {
    leaveUnsent();
    checks.cancel();
    claim.release();
    if (leasesBlocked) {
      leasesBlocked = false;
      changed.forEach(parts.leases()::unblock);
    }
  }
}
