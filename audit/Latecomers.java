import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Grants that stall, each on a key of its own. As soon as one is of unknown outcome it is revoked,
 * through its own door or another, and then nothing covers it up.
 */
final class Latecomers {
  private static final int MOST_OPEN = 200;
  private static final int REVOCATION_TRIES = 20;
  private static final int PATIENCE_MILLIS = 300;

  private Latecomers() {}

  static void start(Load load, Caller own, String seeds, Door gateway) {
    Door hasty =
        new Library(Access.SHOP.builder(seeds).writeTimeout(Duration.ofMillis(500)).build());
    Caller other = own.as("revoker", own.door() instanceof Redis ? hasty : gateway);
    start(load, own, other);
    if (own.name().equals("client")) {
      start(load, own.as("hasty", hasty), other);
      Caller quitter = own.as("quitter", new Library(Access.SHOP.builder(seeds).build()));
      repeat(load, 120, () -> abandonAndRevoke(quitter));
    }
  }

  private static void start(Load load, Caller granter, Caller other) {
    repeat(
        load,
        60,
        () -> {
          String name = granter.fresh();
          if (granter.put("{late}" + name, name + "grant").equals("unknown")) {
            revoke(name, Load.random(2) == 0 ? granter : other);
          }
        });
  }

  private static void repeat(Load load, int meanPauseMillis, Load.Step grant) {
    Semaphore open = new Semaphore(MOST_OPEN);
    load.repeat(
        1,
        meanPauseMillis,
        () -> {
          if (open.tryAcquire()) {
            load.once(() -> {
              grant.run();
              open.release();
            });
          }
        });
  }

  /** To its own client, a write that the caller has stopped waiting for is like an unknown one. */
  private static void abandonAndRevoke(Caller quitter) throws Exception {
    RangefenceClient client = ((Library) quitter.door()).client();
    String name = quitter.fresh();
    String key = "{late}" + name;
    Bytes value = Bytes.utf8(Door.valueOf(name + "grant"));
    long startNanos = System.nanoTime();
    var write = client.write(Key.of(key), value, Condition.always());
    switch (Load.random(3)) {
      case 0 -> write.orTimeout(PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
      case 1 -> {
        CountDownLatch done = new CountDownLatch(1);
        write.thenRun(done::countDown);
        if (!done.await(PATIENCE_MILLIS, TimeUnit.MILLISECONDS)) {
          write.cancel(false);
        }
      }
      default -> {}
    }
    Door.Outcome outcome = new Door.Outcome("unknown", Door.NONE);
    try {
      if (!write.isCancelled()) {
        outcome = Library.outcome(write.get(2 * PATIENCE_MILLIS, TimeUnit.MILLISECONDS));
      }
    } catch (TimeoutException | ExecutionException e) {
      // The caller has given up.
    }
    quitter.note("write", key, name + "grant", "any", startNanos, System.nanoTime(), outcome);
    if (outcome.word().equals("unknown")) {
      revoke(name, quitter);
    }
  }

  private static void revoke(String name, Caller revoker) throws InterruptedException {
    String key = "{late}" + name;
    for (int tries = 0; tries < REVOCATION_TRIES; tries++) {
      if (revoker.put(key, name + "revocation" + tries).equals("ok")) {
        revoker.read(List.of(key));
        return;
      }
      Thread.sleep(100);
    }
  }
}
