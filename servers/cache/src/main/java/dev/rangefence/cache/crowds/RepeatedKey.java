package dev.rangefence.cache.crowds;

import static java.util.Objects.requireNonNull;

import dev.rangefence.cache.keys.flow.Reader;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.AnswerBatch;
import dev.rangefence.protocol.AskBatch;
import dev.rangefence.protocol.LentBytes;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.Trace;
import dev.rangefence.store.Stored;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One key at one repeater: its copy, the lease on that, and the readers who wait for the owner
 * (R9). On the repeater's loop.
 *
 * <p>One question is out at a time. Its answer may be older than a reader who came after it left,
 * so that reader takes it only if it is leased, and otherwise goes with the next question. Whoever
 * the owner does not answer in time is also sought in storage (C2), and takes the first answer:
 * either of the two may be the one that this server cannot reach.
 */
public final class RepeatedKey {
  private static final long PATIENCE_NANOS = Duration.ofMillis(50).toNanos();

  /** A new owner needs a few reports to learn of the crowd. */
  private static final int DOUBTS_TO_DISPERSE = 10;

  private static final int IDLE_REVIEWS = 10;

  private final Repeater repeater;
  private final Key key;
  private @Nullable OwnerLink owner;

  private Stored copy = Stored.ABSENT;
  private long sinceNanos;
  private boolean leased;
  private boolean sublet;

  private boolean asking;
  private boolean overdue;
  private Timer patience = Timer.NONE;
  private List<Waiter> early = new ArrayList<>();
  private List<Waiter> late = new ArrayList<>();

  private int unreportedReads;
  private int idleReviews;

  /** How often in a row the owner has denied that the key is crowded. At first, once is enough. */
  private int doubts = DOUBTS_TO_DISPERSE - 1;

  RepeatedKey(Repeater repeater, Key key) {
    this.repeater = repeater;
    this.key = key;
  }

  int hash() {
    return key.hashCode();
  }

  /** Whether {@link #copy} is storage's latest now, and has been since {@link #sinceNanos}. */
  public boolean isLeased() {
    return leased && requireNonNull(owner).nanosLeft() > 0;
  }

  public Stored copy() {
    return copy;
  }

  public long sinceNanos() {
    return sinceNanos;
  }

  /** Whether its clients should go back to the owner. */
  public boolean hasDispersed() {
    return doubts >= DOUBTS_TO_DISPERSE;
  }

  public void countRead() {
    unreportedReads++;
    idleReviews = 0;
  }

  /**
   * Says whether a client may lease this version (R10). If so, the caller registers the client and
   * sends the grant in this same turn.
   */
  public boolean trySublet(long version) {
    boolean may =
        leased && copy.version().value() == version && requireNonNull(owner).outlastsAClientsTerm();
    if (may) {
      sublet = true;
      repeater.noteSublease(requireNonNull(owner));
    }
    return may;
  }

  /** Answers with a state of the key that is current at some moment after this call. */
  public void read(Reader reader) {
    if (isLeased()) {
      reader.found(copy, sinceNanos);
      return;
    }
    Waiter waiter = new Waiter(reader);
    late.add(waiter);
    if (overdue) {
      askStorage(waiter);
    } else {
      reader.waitsFor(Trace.Wait.WRITE);
      ask(false);
    }
  }

  private void ask(boolean reports) {
    if (asking) {
      return;
    }
    OwnerLink link = repeater.linkToOwnerOf(key);
    if (link == null) {
      turnToStorage();
      return;
    }
    boolean isNew = !link.equals(owner);
    if (isNew) {
      leaveOwner();
      link.add(this);
      owner = link;
    }
    if (isNew || reports) {
      link.tell(new Request.Repeating(key, unreportedReads));
      unreportedReads = 0;
    }
    AskBatch one = new AskBatch(1).add(key, copy.version().value(), true);
    // The question leaves last, so that a failed allocation cannot let a second one follow it.
    List<Waiter> next = new ArrayList<>();
    patience = repeater.loop().schedule(PATIENCE_NANOS, this::onOverdue);
    asking = true;
    early = late;
    late = next;
    link.ask(this, new Request.Read(repeater.mapEpoch(), false, one));
  }

  private void onOverdue() {
    overdue = true;
    turnToStorage();
  }

  void onAnswer(AnswerBatch one) {
    if (one.kind(0) == AnswerBatch.Kind.DECLINED) {
      onNoAnswer();
      return;
    }
    Stored answer = answerIn(one);
    long ageNanos = one.leased(0) && mayReturn(answer) ? 0 : one.ageNanos(0);
    long answerSinceNanos = repeater.loop().clock().nanos() - ageNanos;
    if (!leased || !one.leased(0) || answer.version().value() != copy.version().value()) {
      keep(answer, answerSinceNanos, one.leased(0));
    }
    endQuestion();
    if (servesLateReaders()) {
      early.addAll(late);
      late.clear();
    }
    List<Waiter> served = early;
    early = new ArrayList<>();
    late.removeIf(Waiter::isAnswered);
    if (!late.isEmpty()) {
      ask(false);
    }
    served.forEach(waiter -> waiter.reader().found(answer, answerSinceNanos));
  }

  /**
   * The age is of the owner's lookup, and the lease of its later grant. In between, a key that is
   * absent at both may have come and gone (S2).
   */
  private static boolean mayReturn(Stored answer) {
    return answer.version().isAbsent();
  }

  /** As in R8. */
  private boolean servesLateReaders() {
    return isLeased();
  }

  /** The copy cannot change while a question is out, so it is the one that was offered. */
  private Stored answerIn(AnswerBatch one) {
    if (one.kind(0) == AnswerBatch.Kind.UNCHANGED) {
      return copy;
    }
    Version version = Version.decode(one.encodedVersion(0));
    if (version.isAbsent()) {
      return new Stored(version, null);
    }
    return new Stored(
        version, one.value(0) instanceof LentBytes lent ? lent.copy() : (Bytes) one.value(0));
  }

  private void keep(Stored answer, long answerSinceNanos, boolean withLease) {
    endLease();
    boolean large = answer.valueBytes() >= Request.Read.LARGE_BYTES;
    doubts = large ? DOUBTS_TO_DISPERSE : doubts;
    if (!large && repeater.tryGrow(answer.valueBytes() - copy.valueBytes())) {
      copy = answer;
      sinceNanos = answerSinceNanos;
      leased = withLease;
    }
  }

  void onNoAnswer() {
    endQuestion();
    late.addAll(early);
    early.clear();
    turnToStorage();
  }

  private void endQuestion() {
    asking = false;
    overdue = false;
    patience.cancel();
  }

  private void turnToStorage() {
    Stream.concat(early.stream(), late.stream()).toList().forEach(this::askStorage);
  }

  private void askStorage(Waiter waiter) {
    if (waiter.turnsToStorage()) {
      repeater.readStorage(key, waiter.reader());
    }
  }

  void onVerdict(boolean crowded) {
    doubts = crowded ? 0 : Math.min(DOUBTS_TO_DISPERSE, doubts + 1);
  }

  void endLease() {
    leased = false;
    recallSubleases();
  }

  void recallSubleases() {
    if (sublet) {
      requireNonNull(owner).await(repeater.recallClients(key));
      sublet = false;
    }
  }

  private void leaveOwner() {
    if (owner != null) {
      endLease();
      owner.remove(this);
    }
  }

  /**
   * Reports to the owner, which also renews the lease, or else says that the key can go. Clients
   * with subleases send no reads, so only the owner knows whether their crowd lasts.
   */
  boolean review() {
    late.removeIf(Waiter::isAnswered);
    if (++idleReviews > IDLE_REVIEWS && !asking && (!sublet || hasDispersed())) {
      return false;
    }
    ask(true);
    return true;
  }

  boolean mayMakeWay() {
    return !asking && hasDispersed();
  }

  /** Only while no question is out. */
  void discard() {
    leaveOwner();
    repeater.tryGrow(-copy.valueBytes());
  }
}
