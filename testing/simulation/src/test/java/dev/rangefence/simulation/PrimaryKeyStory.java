package dev.rangefence.simulation;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Version;
import dev.rangefence.store.FrontedStore.Register;
import dev.rangefence.store.Stored;
import dev.rangefence.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The key that names the fronted primary (F15). Every server reads its latest value within a
 * renewal's time, also while its owner or all storage is down, and no late write replaces it.
 */
record PrimaryKeyStory(SimWorld world, SimCluster cluster, SimFrontedDatabase database) {
  private static final Duration RENEWAL = Duration.ofMillis(400);

  @Nullable String play() {
    Version version = Version.ABSENT;
    for (String writer : cluster.caches) {
      Bytes value = Bytes.utf8(writer);
      world.await(registerOf(writer).replace(version, value));
      world.await(registerOf(cluster.caches.getFirst()).replace(version, Bytes.utf8("late")));
      if (!allRead(cluster.caches, value)) {
        return "the key was stale after a write by " + writer;
      }
      version = world.await(registerOf(writer).read()).version();
    }
    Bytes last = Bytes.utf8(cluster.caches.getLast());
    for (String victim : cluster.caches) {
      cluster.kill(victim);
      if (!allRead(cluster.caches.stream().filter(it -> !it.equals(victim)).toList(), last)) {
        return "the key was not read without " + victim;
      }
      cluster.start(victim);
      world.runFor(Duration.ofSeconds(20));
    }
    allRead(cluster.caches, last); // So that its new owner has it in memory.
    cluster.storage.forEach(cluster::kill);
    return allRead(cluster.caches, last) ? null : "the key was not read without storage";
  }

  private boolean allRead(List<String> servers, Bytes wanted) {
    List<CompletableFuture<Stored>> reads =
        servers.stream().map(name -> registerOf(name).read()).toList();
    world.runFor(RENEWAL);
    return reads.stream()
        .allMatch(read ->
            read.state() == CompletableFuture.State.SUCCESS
                && wanted.equals(read.resultNow().value()));
  }

  private Register registerOf(String server) {
    return database.registerOf(server);
  }
}
