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
import dev.rangefence.store.Write;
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
 *   <li>its client shows that it has outlived the writes that it would replace (C14);
 *   <li>its {@link Checks} are decided (C7, B3);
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

  /** The reply for a commit with this version. */
  Reply committedAs(Version version) {
    return new Reply.Committed(version, checks.removed());
  }

  @Override
  public void granted() {
    attendance.takeTurn();
    awaitClient();
  }

  private void awaitClient() {
    if (!mayGoOn()) {
      return;
    } else if (attendance.isProven()) {
      startChecks();
    } else if (attendance.isHopeless(claim.holdsOthersUp())) {
      refuse(Decline.UNAVAILABLE);
    } else {
      write.noteProgress();
      attendance.await(this::awaitClient);
    }
  }

  private void startChecks() {
    checks.start();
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
      recallLeases();
    }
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
    parts.partition().announce(changed); // C12: other threads find their entries until the marks.
    try {
      commit();
    } finally {
      parts.partition().announce(Set.of());
    }
  }

  private void commit() {
    List<Commit.Member> members = members();
    if (members.isEmpty()) {
      hold();
      return;
    }
    for (Commit.Member member : members) {
      ClaimedWrite next = member.write();
      if (!next.equals(this)) {
        next.claim.join();
      }
      next.leaveUnsent();
      next.write.goToStorage();
    }
    new Commit(parts.commits(), writes, tenure, members).start();
  }

  /** This write, and the followers of which storage's one answer will be just as true. */
  private List<Commit.Member> members() {
    List<Commit.Member> members = new ArrayList<>(1);
    int most = Integer.MAX_VALUE;
    long bytes = 0;
    for (ClaimedWrite next = this; next != null; next = next.follower()) {
      List<Change> changes = next.write.transaction().changes();
      most = Math.min(most, next.write.largestCommit());
      for (Change change : changes) {
        bytes += change.bytes();
      }
      int count = members.size() + 1;
      if (count > 1
          && (count > most || !parts.store().takesInTurn(count, bytes) || !next.mayFollow())) {
        break;
      }
      Version version = parts.ownership().nextVersion(tenure, write.position());
      if (version == null
          || (count > 1 && !version.token().equals(members.getFirst().sent().version().token()))) {
        break;
      }
      members.add(new Commit.Member(next, new Write(version, changes)));
      next.attendance.noteTurn(changed);
    }
    while (hidesAPut(members)) {
      members.removeLast();
    }
    return members;
  }

  /** It replaces the members before it, so its client must have outlived them too (C14). */
  private boolean mayFollow() {
    attendance.takeTurn();
    return attendance.isProven();
  }

  /** A full disk takes a delete, though it would have refused a put before it. */
  private static boolean hidesAPut(List<Commit.Member> members) {
    return members.size() > 1
        && members.getLast().onlyDeletes()
        && !members.stream().allMatch(Commit.Member::onlyDeletes);
  }

  /** Whether an unchecked write of the same keys waits behind this one, with time to spare. */
  boolean hasPatientFollower() {
    ClaimedWrite follower = follower();
    return follower != null && follower.write.nanosToSpare() > 0;
  }

  private @Nullable ClaimedWrite follower() {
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
