package dev.rangefence.front;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.rangefence.store.FrontedStore.Register;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A thread for each host of the address, which has {@link Succession} visit it. A silent host thus
 * delays no other. Logins are dear, so the more servers there are, the less often each comes.
 */
final class Visits implements AutoCloseable {
  private static final long LEAST_PAUSE_MILLIS = 250;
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
          long usual = Math.clamp(LEAST_PAUSE_MILLIS * register.servers(), 1, LONGEST_PAUSE_MILLIS);
          Thread.sleep(LEAST_PAUSE_MILLIS);
          var _ = call.tryAcquire(ThreadLocalRandom.current().nextLong(usual), MILLISECONDS);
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
