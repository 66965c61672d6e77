package dev.rangefence.cache.front;

import dev.rangefence.cache.front.DropMessage.Drop;
import dev.rangefence.cache.front.DropMessage.Dropped;
import dev.rangefence.cache.keys.Shared;
import dev.rangefence.cache.keys.flow.Futures;
import dev.rangefence.cache.keys.fronted.Fronting;
import dev.rangefence.cache.owner.Ownership;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.RangeMap;
import dev.rangefence.store.FrontedStore;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes the relay's drops to the keys' owners, whoever they come to be (F3). A drop is never given
 * up, and no generation opens while one is stuck, so their number is bounded. On one loop, but for
 * the methods of its interface.
 */
final class Drops implements FrontedStore.Owners {
  /** Longer than the recall of a paused client's lease. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private static final int MAX_PAUSE_MILLIS = 50;

  private final Ownership ownership;
  private final Fronting fronting;
  private final Affiliation affiliation;
  private final Loop loop;
  private final Caller<DropMessage> caller;
  private final Timer waits;
  private volatile boolean closed;

  /** How many keys have failed an attempt, and are not yet dropped. */
  private int stuck;

  Drops(Shared shared, Network network, Loop loop, Timer waits) {
    this.waits = waits;
    this.ownership = shared.ownership();
    this.fronting = shared.fronting();
    this.affiliation = network.affiliation();
    this.loop = loop;
    this.caller = new Caller<>(network, DropMessage.PROTOCOL, loop);
  }

  @Override
  public String name() {
    CacheServer self = ownership.self();
    return self == null ? "" : self.name();
  }

  @Override
  public @Nullable ClusterId cluster() {
    ClusterId cluster = affiliation.id();
    return !closed && fronting.objection() == null && ownership.lease().isValid() ? cluster : null;
  }

  @Override
  public CompletableFuture<Void> drop(List<Key> keys) {
    Job job = new Job(keys.size());
    loop.execute(() -> job.send(keys, 0));
    return job.done;
  }

  private final class Job {
    final CompletableFuture<Void> done = new CompletableFuture<>();
    private final long sinceNanos = loop.clock().nanos();
    private int left;

    Job(int keys) {
      this.left = keys;
    }

    void send(List<Key> keys, int failures) {
      RangeMap map = ownership.map();
      Map<Optional<CacheServer>, List<Key>> byOwner = new LinkedHashMap<>();
      for (Key key : keys) {
        Optional<CacheServer> owner = Optional.ofNullable(map.ownerAt(key.position()));
        byOwner.computeIfAbsent(owner, _ -> new ArrayList<>()).add(key);
      }
      byOwner.forEach((owner, sent) -> {
        if (owner.isEmpty()) {
          settle(sent, sent, failures);
        } else {
          Futures.whenDone(
              caller.call(owner.get().address(), new Drop(sent), TIMEOUT),
              loop,
              (reply, _) ->
                  settle(sent, reply instanceof Dropped it ? it.unowned() : sent, failures));
        }
      });
    }

    private void settle(List<Key> sent, List<Key> failed, int failuresBefore) {
      stuck += failed.size() - (failuresBefore > 0 ? sent.size() : 0);
      left -= sent.size() - failed.size();
      if (left == 0) {
        done.complete(null);
        waits.record(loop.clock().nanos() - sinceNanos, TimeUnit.NANOSECONDS);
      } else if (!failed.isEmpty() && !closed) {
        int failures = Math.min(MAX_PAUSE_MILLIS, failuresBefore + 1);
        loop.schedule(Duration.ofMillis(failures), () -> send(failed, failures));
      }
    }
  }

  @Override
  public CompletableFuture<Optional<String>> trouble() {
    List<CompletableFuture<String>> silent =
        ownership.map().servers().stream()
            .map(server ->
                caller
                    .call(server.address(), new Drop(List.of()), TIMEOUT)
                    .handle((_, failure) -> failure == null ? "" : server.name()))
            .toList();
    return CompletableFuture.allOf(silent.toArray(CompletableFuture[]::new))
        .thenApplyAsync(
            _ ->
                silent.stream()
                    .map(CompletableFuture::resultNow)
                    .filter(name -> !name.isEmpty())
                    .findFirst()
                    .map(name -> name + TAKES_NO_DROPS)
                    .or(() -> Optional.of("a range has no working owner").filter(_ -> stuck > 0)),
            loop);
  }

  void close() {
    closed = true;
    caller.close();
  }
}
