package dev.rangefence.verify.scenario.operators;

import static dev.rangefence.core.link.Role.CACHE;

import dev.rangefence.client.Condition;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Key;
import dev.rangefence.core.time.Timer;
import dev.rangefence.verify.load.RecordedClient;
import dev.rangefence.verify.scenario.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keys that are written only when an episode says so, and read all the time. On the load's own keys
 * a later write would soon cover up a lost one.
 */
final class Grants implements AutoCloseable {
  private static final int COUNT = 30;
  private static final int MOVED = 6;
  private static final int VALUE_BYTES = 100;
  private static final int READS_PER_SECOND = 100;

  private final Run run;
  private final List<Key> keys;
  private final Timer reads;

  /** Returns once each key has a value. */
  Grants(Run run) {
    this.run = run;
    keys = run.newKeys("grant").limit(COUNT).toList();
    rewrite();
    reads =
        run.load().stream(
            READS_PER_SECOND, keys, (sender, key) -> run.load().read(sender, List.of(key)));
  }

  /** Returns once a new value of each key has been acknowledged. */
  void rewrite() {
    List<Key> left = new ArrayList<>(keys);
    run.step(
        "write " + COUNT + " quiet keys",
        () ->
            run.await(
                "each quiet key is written",
                () -> left.removeAll(written(left)) && left.isEmpty()));
  }

  /** Like {@link #rewrite}, after moves that leave the controllers with something to lose too. */
  void moveAndRewrite() {
    for (Key key : keys.subList(0, MOVED)) {
      String target = run.anyOf(run.cluster().nodes(CACHE)).name();
      run.await(key + " has moved", () -> run.admin().move(key.position(), target).join() != null);
    }
    rewrite();
  }

  /** Writes each key once, and says whether all were acknowledged. */
  boolean tryToRewrite() {
    return written(keys).size() == COUNT;
  }

  private List<Key> written(List<Key> wanted) {
    List<RecordedClient> clients = run.load().clients();
    List<CompletableFuture<WriteOutcome>> writes = new ArrayList<>();
    for (Key key : wanted) {
      writes.add(
          clients.get(writes.size() % clients.size()).put(key, VALUE_BYTES, Condition.always()));
    }
    return wanted.stream()
        .filter(key -> writes.get(wanted.indexOf(key)).join() instanceof WriteOutcome.Committed)
        .toList();
  }

  @Override
  public void close() {
    run.load().cancel(reads);
  }
}
