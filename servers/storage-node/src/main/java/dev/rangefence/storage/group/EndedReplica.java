package dev.rangefence.storage.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.raft.Disposal;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.Replica;
import dev.rangefence.store.directory.Fate;
import dev.rangefence.store.directory.GroupPoint;
import java.util.concurrent.CompletableFuture;

/**
 * Decides what becomes of a replica whose group placement has ended (G17, G18).
 *
 * @param retired whether this replica's own log says that the group gave all its tablets away
 */
record EndedReplica(int group, Replica<?, ?> replica, boolean retired, Outside outside) {
  CompletableFuture<Disposal> disposal() {
    return outside
        .placement()
        .exchange(new Fate(group, Fate.Kind.NONE))
        .thenCompose(
            fate -> fate.map(this::disposalAfter).orElseGet(() -> completedFuture(Disposal.KEEP)));
  }

  private CompletableFuture<Disposal> disposalAfter(Fate end) {
    if (retired || isGivenUp(end)) {
      return completedFuture(Disposal.DELETE);
    }
    return replica
        .disposal(end.term())
        .thenCompose(it -> it == Disposal.KEEP ? withoutProof() : completedFuture(it));
  }

  private static boolean isGivenUp(Fate end) {
    return end.kind() == Fate.Kind.GIVEN_UP;
  }

  private CompletableFuture<Disposal> withoutProof() {
    return replica
        .acknowledged()
        .thenCompose(entry ->
            entry.equals(LogPoint.START)
                ? completedFuture(true)
                : outside.ends().maySetAside(GroupPoint.at(group, entry.term(), entry.index())))
        .thenApply(may -> may ? Disposal.SET_ASIDE : Disposal.KEEP);
  }
}
