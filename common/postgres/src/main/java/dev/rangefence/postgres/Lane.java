package dev.rangefence.postgres;

import dev.rangefence.core.internal.Log;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A bounded queue of one kind of request, and the threads that take it to the database in batches.
 * Each kind has a lane of its own, so that no install waits behind a queue of writes.
 */
final class Lane<Q, A> implements AutoCloseable {
  private static final Logger LOG = Log.named(Lane.class.getName());
  private static final int MAX_QUEUED = 16_384;
  private static final long MAX_QUEUED_BYTES = 128 << 20;
  static final int MAX_BATCH = 128;
  static final int BATCH_BYTES = 2 << 20;

  /** No query starts while answers of so many bytes wait for their callers. */
  private static final long MAX_UNCONSUMED_BYTES = 32 << 20;

  /** Answers a batch in the order given, or only its first requests. The rest are asked again. */
  @FunctionalInterface
  interface Query<Q, A> {
    List<A> run(SqlSession session, List<Q> batch) throws SQLException, NotApplied;
  }

  /** One request. Its answer fails with {@link NotApplied} if that is certain. */
  static final class Job<Q, A> {
    final Q request;
    final CompletableFuture<A> answer = new CompletableFuture<>();

    /** The caller completes it once it has taken the answer, or has given up. */
    final CompletableFuture<Void> consumed = new CompletableFuture<>();

    private final long number;

    private Job(Q request, long number) {
      this.request = request;
      this.number = number;
    }
  }

  private final SqlSessions sessions;
  private final Query<Q, A> query;
  private final ToIntFunction<Q> bytesOf;
  private final SequencedSet<Job<Q, A>> queue = new LinkedHashSet<>();

  /** Those in the queue that may pass the others. */
  private final SequencedSet<Job<Q, A>> hurried = new LinkedHashSet<>();

  private volatile ToIntFunction<A> bytesOfAnswer = _ -> 0;
  private long queuedBytes;
  private long unconsumedBytes;
  private volatile long lastNumber;
  private boolean closed;
  private volatile String lastWarning = "";

  Lane(
      String name, int threads, SqlSessions sessions, Query<Q, A> query, ToIntFunction<Q> bytesOf) {
    this.sessions = sessions;
    this.query = query;
    this.bytesOf = bytesOf;
    for (int i = 0; i < threads; i++) {
      Thread.ofPlatform().daemon().name("postgres-" + name + "-" + i).start(this::work);
    }
  }

  /** Has answers count against this lane's memory until they are {@link Job#consumed}. */
  void weighAnswers(ToIntFunction<A> bytes) {
    bytesOfAnswer = bytes;
  }

  /** Queues {@code request}, or returns null if the lane is full. */
  synchronized @Nullable Job<Q, A> offer(Q request) {
    if (queue.size() >= MAX_QUEUED || queuedBytes >= MAX_QUEUED_BYTES) {
      return null;
    }
    Job<Q, A> job = new Job<>(request, lastNumber + 1);
    lastNumber = job.number;
    queue.add(job);
    queuedBytes += bytesOf.applyAsInt(request);
    notifyAll();
    return job;
  }

  /** The same for a request that passes the others, for up to half of each batch. */
  synchronized @Nullable Job<Q, A> offerAhead(Q request) {
    Job<Q, A> job = offer(request);
    if (job != null) {
      hurried.add(job);
    }
    return job;
  }

  /** Queues {@code request}, whose answer nobody awaits, unless another is queued. */
  synchronized void offerIfIdle(Q request) {
    if (queue.isEmpty()) {
      offer(request);
    }
  }

  /** Takes {@code job} back if it has not been sent, and says whether it could. */
  synchronized boolean withdraw(Job<Q, A> job) {
    boolean queued = queue.remove(job);
    if (queued) {
      hurried.remove(job);
      queuedBytes -= bytesOf.applyAsInt(job.request);
    }
    return queued;
  }

  private void work() {
    while (awaitWork()) {
      // Jobs stay in the queue until there is a connection, so an outage leaves none in doubt.
      // Those that come meanwhile wait for the next session: this one's ruling may predate them.
      try {
        long last = lastNumber;
        List<Job<Q, A>> unsent = attempt(() -> takeBatch(last), true);
        if (!unsent.isEmpty()) {
          sessions.dropIdleConnections();
          attempt(() -> unsent, false);
        }
      } catch (RuntimeException | Error whileFailing) {
        // Even the report of a failure needs memory. Its jobs end in doubt, by their deadlines.
      }
    }
  }

  /** Returns the jobs to try again: those that a cut connection certainly kept from applying. */
  private List<Job<Q, A>> attempt(Supplier<List<Job<Q, A>>> jobs, boolean mayRepeat) {
    List<Job<Q, A>> batch = List.of();
    try (SqlSession session = sessions.open()) {
      if (session == null) {
        putBack(mayRepeat ? List.of() : jobs.get()); // They wait on, until their deadlines.
        return List.of();
      }
      batch = jobs.get();
      if (!batch.isEmpty() && !answer(session, batch, mayRepeat)) {
        return batch;
      }
    } catch (NotApplied noSession) {
      fail(jobs.get(), noSession);
    } catch (SQLException | RuntimeException | Error e) {
      if (e instanceof SQLException error && NotApplied.by(error).mayBeOneConnection()) {
        sessions.dropIdleConnections();
      }
      fail(batch, e);
    }
    return List.of();
  }

  /**
   * A request that the database rejects must not take its neighbours with it. Returns false if the
   * whole batch is to be repeated.
   */
  private boolean answer(SqlSession session, List<Job<Q, A>> batch, boolean mayRepeat)
      throws SQLException {
    try {
      List<A> answers = query.run(session, batch.stream().map(job -> job.request).toList());
      for (int i = 0; i < answers.size(); i++) {
        deliver(batch.get(i), answers.get(i));
      }
      if (answers.size() < batch.size()) {
        putBack(batch.subList(answers.size(), batch.size()));
      }
      lastWarning = "";
    } catch (NotApplied refusal) {
      if (mayRepeat && refusal.mayBeOneConnection()) {
        return false;
      } else if (batch.size() > 1 && refusal.mayBeOneRequest()) {
        answer(session, batch.subList(0, batch.size() / 2), false);
        answer(session, batch.subList(batch.size() / 2, batch.size()), false);
      } else {
        fail(batch, refusal);
      }
    } catch (RuntimeException | Error e) {
      // Part of a reply may be unread, which the next call would take for its own.
      sessions.discard(session);
      throw e;
    }
    return true;
  }

  private void deliver(Job<Q, A> job, A answer) {
    int bytes = bytesOfAnswer.applyAsInt(answer);
    if (bytes > 0) {
      addUnconsumed(bytes);
      job.consumed.thenRun(() -> addUnconsumed(-bytes));
    }
    job.answer.complete(answer);
  }

  private synchronized void addUnconsumed(int bytes) {
    if (unconsumedBytes >= MAX_UNCONSUMED_BYTES) {
      notifyAll();
    }
    unconsumedBytes += bytes;
  }

  private synchronized void putBack(List<Job<Q, A>> jobs) {
    for (Job<Q, A> job : jobs.reversed()) {
      if (!job.consumed.isDone()) {
        queue.addFirst(job);
        queuedBytes += bytesOf.applyAsInt(job.request);
      }
    }
    notifyAll();
  }

  private void fail(List<Job<Q, A>> batch, Throwable e) {
    String warning = "a call to PostgreSQL failed: " + e.getMessage();
    if (!warning.equals(lastWarning)) {
      lastWarning = warning;
      LOG.log(Level.WARNING, warning);
    }
    batch.forEach(job -> job.answer.completeExceptionally(e));
  }

  private synchronized boolean awaitWork() {
    try {
      while ((queue.isEmpty() || unconsumedBytes >= MAX_UNCONSUMED_BYTES) && !closed) {
        wait();
      }
      return !closed;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private synchronized List<Job<Q, A>> takeBatch(long last) {
    List<Job<Q, A>> batch = new ArrayList<>();
    long before = queuedBytes;
    take(hurried, last, batch, MAX_BATCH / 2, before - BATCH_BYTES / 2);
    take(queue, last, batch, MAX_BATCH, before - BATCH_BYTES);
    return batch;
  }

  /** Moves jobs to {@code batch} until it has {@code size}, or {@code leftBytes} are queued. */
  private void take(
      SequencedSet<Job<Q, A>> from, long last, List<Job<Q, A>> batch, int size, long leftBytes) {
    while (!from.isEmpty()
        && from.getFirst().number <= last
        && batch.size() < size
        && queuedBytes > leftBytes) {
      batch.add(from.getFirst());
      withdraw(batch.getLast());
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }
}
