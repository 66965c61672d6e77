package dev.rangefence.cache.crowds;

import dev.rangefence.cache.leases.ReadLeaseHolder;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Clock;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CrowdVerdict;
import dev.rangefence.protocol.HandledRecalls;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A repeater's link to one owner, and the term of the read leases that it holds there. Towards the
 * owner it keeps a client's rules (R1 to R4, R6), but acknowledges nothing until its own clients
 * have let go (R10). On the repeater's loop.
 */
final class OwnerLink implements Receiver<CacheMessage> {
  /** A dead owner would otherwise be dialled again for every read. */
  private static final long REDIAL_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long DEAD_NANOS = Duration.ofSeconds(2).toNanos();

  private record Question(RepeatedKey key, long sentNanos, long sentMillis) {}

  private final Clock clock;
  private final Link<CacheMessage> link;
  private final HandledRecalls recalls = new HandledRecalls();
  private final Map<Long, Question> questions = new LinkedHashMap<>();

  /** The keys that last asked here. Only these can hold a lease of this link. */
  private final Set<RepeatedKey> keys = new LinkedHashSet<>();

  /** Completes once no client can use a sublease that has been recalled so far. */
  private CompletableFuture<Void> subleasesEnded = CompletableFuture.completedFuture(null);

  private long lastCall;
  private long deadlineNanos;
  private long deadlineMillis;
  private boolean closed;
  private long redialNanos;

  OwnerLink(Address owner, Network network, Loop loop) {
    this.clock = loop.clock();
    this.deadlineNanos = clock.nanos();
    this.link = network.connect(owner, CacheMessage.PROTOCOL, loop, this);
  }

  void add(RepeatedKey key) {
    keys.add(key);
  }

  void remove(RepeatedKey key) {
    keys.remove(key);
  }

  void tell(Request request) {
    link.send(request);
  }

  void ask(RepeatedKey key, Request.Read read) {
    questions.put(++lastCall, new Question(key, clock.nanos(), clock.wallMillis()));
    link.send(lastCall, read);
  }

  /** R1. Both clocks must agree, since a suspended machine stops the monotonic one. */
  long nanosLeft() {
    return closed
        ? 0
        : Math.min(
            deadlineNanos - clock.nanos(),
            TimeUnit.MILLISECONDS.toNanos(deadlineMillis - clock.wallMillis()));
  }

  /** R10: whether it outlasts any term that a client has, or is given now. */
  boolean outlastsAClientsTerm() {
    return nanosLeft() >= ReadLeaseHolder.TERM_NANOS;
  }

  /** Takes a recall of subleases, which every later acknowledgement must wait for. */
  void await(CompletableFuture<Void> recall) {
    subleasesEnded = CompletableFuture.allOf(subleasesEnded, recall);
  }

  void recallSubleases() {
    keys.forEach(RepeatedKey::recallSubleases);
  }

  @Override
  public void onMessage(long call, CacheMessage message) {
    if (closed) {
      return;
    } else if (recalls.showsLoss(call, message)) {
      close();
      return;
    }
    switch (message) {
      case Reply.Recall recall -> onRecall(recall);
      case Reply.Answers answers -> onAnswers(call, answers);
      case Reply.Refused _ -> onRefused(call);
      default -> close(); // It could be a recall.
    }
  }

  private List<RepeatedKey> keysWith(int hash) {
    return keys.stream().filter(key -> key.hash() == hash).toList();
  }

  private void onRecall(Reply.Recall recall) {
    for (int hash : recall.keyHashes()) {
      keysWith(hash).forEach(RepeatedKey::endLease);
    }
    recalls.countHandled();
    if (recall.isAwaited()) {
      afterSubleases(() -> link.send(new Request.Recalled(recall.number())));
    }
  }

  private void afterSubleases(Runnable task) {
    subleasesEnded.thenRun(task);
  }

  private void onAnswers(long call, Reply.Answers frame) {
    for (CrowdVerdict verdict : frame.crowds()) {
      keysWith(verdict.keyHash()).forEach(key -> key.onVerdict(verdict.crowded()));
    }
    Question question = frame.answers().size() == 0 ? null : questions.remove(call);
    if (question == null) {
      return;
    }
    long leaseNanos = frame.leaseNanos();
    if (leaseNanos > 0 && question.sentNanos() + leaseNanos - deadlineNanos > 0) {
      deadlineNanos = question.sentNanos() + leaseNanos;
      deadlineMillis = question.sentMillis() + TimeUnit.NANOSECONDS.toMillis(leaseNanos);
    }
    try {
      question.key().onAnswer(frame.answers());
    } finally {
      frame.answers().endLoans();
    }
  }

  private void onRefused(long call) {
    Question question = questions.remove(call);
    if (question != null) {
      question.key().onNoAnswer();
    }
  }

  /** Gives the link up if no key needs it, or if its owner has long been silent. */
  void review() {
    long nowNanos = clock.nanos();
    if (keys.isEmpty()
        || questions.values().stream().anyMatch(it -> nowNanos - it.sentNanos() > DEAD_NANOS)) {
      close();
    }
  }

  boolean isClosed() {
    return closed;
  }

  boolean mayBeReplaced() {
    return closed && clock.nanos() - redialNanos >= 0;
  }

  /** The farewell lets the owner's writes through, so it waits as an acknowledgement does. */
  void close() {
    if (!closed) {
      end();
      afterSubleases(() -> {
        link.send(new Request.Farewell());
        link.close();
      });
    }
  }

  @Override
  public void onClosed(Closure why) {
    if (!closed) {
      end();
    }
  }

  private void end() {
    closed = true;
    redialNanos = clock.nanos() + (keys.isEmpty() ? 0 : REDIAL_NANOS);
    keys.forEach(RepeatedKey::endLease);
    List<Question> lost = List.copyOf(questions.values());
    questions.clear();
    lost.forEach(question -> question.key().onNoAnswer());
  }
}
