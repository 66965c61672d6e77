package dev.rangefence.front;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.rangefence.store.FrontedStore.Register;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/**
 * A thread for each host of the address, which has {@link Succession} visit it. A silent host thus
 * delays no other. Logins are dear, so the more servers there are, the less often each comes.
 */
final class Visits implements AutoCloseable {
  static final long LEAST_PAUSE_MILLIS = 250;
  private static final long LONGEST_PAUSE_MILLIS = 5000;

  private final List<String> hosts;
  private final Succession succession;
  private List<Visitor> visitors = List.of();

  Visits(List<String> hosts, Succession succession) {
    this.hosts = hosts;
    this.succession = succession;
  }

  synchronized void start(Register register) {
    close();
    visitors = hosts.stream().map(host -> new Visitor(host, register)).toList();
    visitors.forEach(visitor -> visitor.thread.start());
  }

  /** Cuts the pauses short, for a server that gets no lease. */
  synchronized void hurry() {
    visitors.forEach(visitor -> visitor.call.release());
  }

  /** The part of a pause that {@link #hurry} cuts short. It is random, so servers take turns. */
  static long furtherMillis(int servers, RandomGenerator random) {
    return random.nextLong(Math.clamp(LEAST_PAUSE_MILLIS * servers, 1, LONGEST_PAUSE_MILLIS));
  }

  private final class Visitor {
    final Semaphore call = new Semaphore(0);
    final Thread thread;

    Visitor(String host, Register register) {
      thread =
          Thread.ofPlatform().name("front-visit").daemon().unstarted(() -> run(host, register));
    }

    private void run(String host, Register register) {
      try {
        while (true) {
          call.drainPermits();
          succession.visit(host, Thread::sleep);
          Thread.sleep(LEAST_PAUSE_MILLIS);
          var _ =
              call.tryAcquire(
                  furtherMillis(register.servers(), ThreadLocalRandom.current()), MILLISECONDS);
        }
      } catch (InterruptedException closed) {
        // Another server releases the database.
      }
    }
  }

  @Override
  public synchronized void close() {
    visitors.forEach(visitor -> visitor.thread.interrupt());
  }
}
