package dev.rangefence.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.replicated.ReplicatedStore;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cache server with 32 loops, beside the one for its lease. */
final class SharedLinksStoriesTest implements Network {
  private record Dial(Address to, String protocol, Loop loop) {}

  private final List<Dial> dials = new ArrayList<>();
  private final Map<Loop, Store> stores = new LinkedHashMap<>();
  private SimStorage storage;
  private SimProcess cache;
  private Store forLease;
  private Token token;
  private int writes;

  @BeforeEach
  void prepare(@TempDir Path folder) {
    storage = new SimStorage(5, folder).up();
    token = storage.own();
    cache = storage.world.process("cache-2", Role.CACHE);
    Store.Opener opener = ReplicatedStore.opener(this, List.of(SimWorld.addressOf("controller-1")));
    forLease = opener.open(cache.loop());
    while (stores.size() < 32) {
      stores.computeIfAbsent(cache.newLoop(), opener::open);
    }
    storage.world.runFor(Duration.ofSeconds(2));
  }

  @Test
  void theLoopsShareEightConnectionsOfEachKindAndTheLeaseHasItsOwn() {
    Key key = Key.of("door");
    storage.world.await(cache.call(() -> forLease.read(key)));
    writeAndReadOnEachLoop();

    Address leader = SimWorld.addressOf(storage.leaderOf(key));
    assertThat(dials).filteredOn(dial -> dial.to().equals(leader)).hasSize(3 * 8 + 1);
    assertThat(dials).filteredOn(dial -> dial.loop().equals(cache.loop())).hasSize(3);
    assertThat(dials).extracting(Dial::loop).containsAll(stores.keySet());
  }

  @Test
  void aStoreThatClosesLeavesTheOthersTheirConnections() {
    writeAndReadOnEachLoop();
    dials.clear();

    List.copyOf(stores.keySet()).subList(0, 8).forEach(loop -> stores.remove(loop).close());
    writeAndReadOnEachLoop();

    assertThat(dials).isEmpty();
  }

  @Test
  void everyLoopFindsTheSuccessorOfALeader() {
    writeAndReadOnEachLoop();

    storage.crash("storage-1");
    storage.world.runFor(Duration.ofSeconds(5));

    writeAndReadOnEachLoop();
  }

  private void writeAndReadOnEachLoop() {
    for (int round = 0; round < 10; round++) {
      stores.forEach((loop, store) -> {
        Key key = Key.of("key-" + ++writes);
        Stored stored = new Stored(Version.of(token, 1), Bytes.utf8("value-" + writes));
        List<Object> heard = new ArrayList<>();
        loop.execute(() ->
            store
                .write(key, stored.version(), stored.value())
                .thenAccept(result -> heard.addAll(List.of(result, loop.inLoop())))
                .thenCompose(_ -> store.readByLease(key, Long.MAX_VALUE))
                .thenAccept(found -> heard.addAll(List.of(found, loop.inLoop()))));
        storage.world.runUntil(() -> heard.size() == 4, Duration.ofSeconds(5));
        assertThat(heard).containsExactly(new WriteResult.Applied(), true, stored, true);
      });
    }
  }

  @Override
  public <M> Link<M> connect(Address to, Protocol<M> protocol, Loop loop, Receiver<M> receiver) {
    if (to.host().startsWith("storage")) {
      dials.add(new Dial(to, protocol.name(), loop));
    }
    return cache.connect(to, protocol, loop, receiver);
  }

  @Override
  public Affiliation affiliation() {
    return cache.affiliation();
  }
}
