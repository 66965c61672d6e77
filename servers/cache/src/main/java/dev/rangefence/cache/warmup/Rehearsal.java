package dev.rangefence.cache.warmup;

import dev.rangefence.cache.Cache;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.cache.owner.OwnerAgent;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.core.Address;
import dev.rangefence.core.internal.Log;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Server;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.Store;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Runs two small cache servers inside this process for a few seconds, on its own threads and
 * through its own port, with reads, spells of writes, and moves between them (M3). They are the
 * classes that will serve, but they share no data with the cluster, and they are thrown away.
 */
public final class Rehearsal {
  private static final Logger LOG = Log.named(Rehearsal.class.getName());
  private static final Duration LENGTH = Duration.ofSeconds(3);
  private static final long MEMORY_BYTES = 16 << 20;
  private static final List<Address> SERVERS =
      List.of(new Address("rehearsal-1", 1), new Address("rehearsal-2", 1));
  private static final int CLIENTS_PER_SERVER = 4;

  private final PrivateLinks links;
  private final ScriptedController controller = new ScriptedController();
  private final List<Cache> caches = new ArrayList<>();
  private final List<MadeUpClient> clients = new ArrayList<>();

  private Rehearsal(PrivateLinks links) {
    this.links = links;
  }

  /**
   * Call it on {@code leaseLoop}. Completing the result ends the rehearsal early.
   *
   * @param address where {@code server} is reached
   */
  public static CompletableFuture<Void> start(
      Network network, Server server, Address address, Loop leaseLoop, Loop servingLoop) {
    Rehearsal rehearsal =
        new Rehearsal(new PrivateLinks(network, server, address, leaseLoop.random().nextLong()));
    CompletableFuture<Void> done = new CompletableFuture<>();
    // Not on the lease's loop, which must not wait for classes to load.
    servingLoop.execute(() -> rehearsal.begin(leaseLoop, servingLoop));
    leaseLoop.schedule(LENGTH, () -> done.complete(null));
    done.thenRunAsync(rehearsal::end, servingLoop);
    return done;
  }

  private void begin(Loop leaseLoop, Loop loop) {
    links
        .serverAt(ScriptedController.ADDRESS)
        .serve(LeaseMessage.PROTOCOL, List.of(leaseLoop), controller::accept);
    Store.Opener stores = ScratchStore.opener();
    for (Address address : SERVERS) {
      Server server = links.serverAt(address);
      OwnerAgent agent =
          new OwnerAgent(
              address.host(),
              address,
              "",
              List.of(ScriptedController.ADDRESS),
              links,
              server,
              leaseLoop,
              stores.open(leaseLoop));
      agent.logQuietly();
      CacheSettings settings = CacheSettings.defaults().withLoops(1).withMemoryBytes(MEMORY_BYTES);
      caches.add(
          Cache.start(
              settings, agent, stores, List.of(loop), links, server, new CompositeMeterRegistry()));
      for (int i = 0; i < CLIENTS_PER_SERVER; i++) {
        clients.add(new MadeUpClient(links, address, loop, controller::map));
      }
    }
  }

  private void end() {
    long requests = clients.stream().mapToLong(MadeUpClient::requests).sum();
    LOG.log(
        Level.INFO,
        "warmed up with " + requests + " requests and " + controller.map().epoch() + " moves");
    clients.forEach(MadeUpClient::close);
    caches.forEach(Cache::close);
    links.close();
  }
}
