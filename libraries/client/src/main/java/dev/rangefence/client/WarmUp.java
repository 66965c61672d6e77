package dev.rangefence.client;

import dev.rangefence.client.operations.Operation;
import dev.rangefence.client.routing.Router;
import dev.rangefence.core.Address;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.map.CacheServer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The part of {@link RangefenceClient#ready} that follows the map: it waits until the links to all
 * servers have opened or failed, and the JVM's {@link Rehearsal} is over. No answer depends on
 * either, so it succeeds once its time is up.
 */
final class WarmUp extends Operation<Boolean> {
  private static final Duration LOOK_PAUSE = Duration.ofMillis(2);

  /**
   * @param rehearsal begins this JVM's rehearsal at these servers, unless it has begun
   */
  record Plan(Duration limit, Function<List<Address>, CompletableFuture<Void>> rehearsal) {
    static final Plan NONE =
        new Plan(Duration.ZERO, servers -> CompletableFuture.completedFuture(null));
  }

  private final Plan plan;
  private final Loop loop;
  private final Router router;
  private final long endNanos;

  WarmUp(Plan plan, Loop loop, Router router, long endNanos, long deadlineNanos) {
    super(deadlineNanos, BASE_WEIGHT_BYTES);
    this.plan = plan;
    this.loop = loop;
    this.router = router;
    this.endNanos = endNanos;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The callback cannot fail.
  public void start() {
    List<Address> servers = router.map().servers().stream().map(CacheServer::address).toList();
    CompletableFuture<Void> rehearsal =
        (servers.isEmpty() ? Plan.NONE : plan).rehearsal().apply(servers);
    future.whenComplete((result, failure) -> rehearsal.complete(null));
    await(rehearsal);
  }

  private void await(CompletableFuture<Void> rehearsal) {
    if (done()) {
      return;
    }
    if ((router.openLinks() && rehearsal.isDone()) || loop.clock().nanos() - endNanos >= 0) {
      finish(true);
    } else {
      loop.schedule(LOOK_PAUSE, () -> await(rehearsal));
    }
  }
}
