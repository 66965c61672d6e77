package dev.rangefence.cache;

import dev.rangefence.cache.peers.ChannelMessage;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.MemoryStorage;
import dev.rangefence.store.Store;
import dev.rangefence.testkit.SimClock;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;

/** The stage for a story: servers A and B, storage, and a client. The test plays the controller. */
abstract class Story {
  record Node(
      CacheServer identity,
      ScriptedOwner owner,
      GatedStores stores,
      Cache cache,
      SimProcess process) {
    SimClock clock() {
      return process.clock();
    }
  }

  final SimWorld world = new SimWorld(1);
  final MemoryStorage storage = new MemoryStorage();
  private final Store controller =
      storage.open(world.process("controller", Role.CONTROLLER).loop());
  private final List<Node> nodes = new ArrayList<>();
  private Token token = Token.NONE;
  private long epoch;
  private int clients;

  final Node a = node("a", 1 << 20);
  final Node b = node("b", 1 << 20);
  final RawClient client = clientOf(a);

  @BeforeEach
  void aOwnsEverything() {
    world.wires().lookInside(ChannelMessage.Pass.class, ChannelMessage.Pass::message);
    grant(a);
  }

  final Node node(String name, long handoverBytes) {
    return node(name, new CacheSettings(64 << 20, 2, handoverBytes));
  }

  final Node node(String name, CacheSettings settings) {
    SimProcess process = world.process(name, Role.CACHE);
    CacheServer identity = new CacheServer(nodes.size() + 1L, name, process.address());
    ScriptedOwner owner = new ScriptedOwner(identity, process.loop().clock());
    GatedStores stores = new GatedStores(storage);
    Cache cache =
        Cache.start(
            settings,
            owner,
            stores,
            List.of(process.loop(), process.newLoop()),
            process,
            process,
            new CompositeMeterRegistry());
    nodes.add(new Node(identity, owner, stores, cache, process));
    return nodes.getLast();
  }

  final RawClient clientOf(Node node) {
    RawClient made =
        new RawClient(
            world.process("client-" + ++clients, Role.CLIENT),
            node.identity().name(),
            node.clock());
    made.mapEpoch = Math.max(1, epoch);
    return made;
  }

  /** Gives {@code node} a new tenure and fences the others, without ending their tenures. */
  final void grant(Node node) {
    node.owner().beginTenure(++epoch);
    freshToken(node);
    nodes.forEach(each -> each.owner().showOwner(node.identity(), epoch));
    settle();
  }

  final void freshToken(Node node) {
    token = token.next();
    InstallResult result = world.await(controller.install(Interval.ALL, token, HolderId.NOBODY));
    node.owner().serveUnder(token, ((InstallResult.Covered) result).replaced());
  }

  final void move(Node from, Node to) {
    world.await(from.owner().beginRelease());
    from.owner().release();
    grant(to);
  }

  final long epoch() {
    return epoch;
  }

  /** Long enough for any message that is not held, and too short for any timeout. */
  final void settle() {
    world.runFor(Duration.ofMillis(5));
  }

  final <T> T await(CompletableFuture<T> future) {
    return world.await(future);
  }

  final Version committed(CompletableFuture<CacheMessage> write) {
    return ((Reply.Committed) await(write)).version();
  }

  /** Puts a value in storage that no cache has seen. */
  final void seed(String key, String value) {
    await(controller.write(Key.of(key), Version.of(token, 0), Bytes.utf8(value)));
  }

  final String stored(String key) {
    Bytes value = storage.peek(Key.of(key)).value();
    return value == null ? "absent" : value.toUtf8();
  }
}
