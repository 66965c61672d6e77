package dev.rangefence.storage.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.admission.Ancestry;
import dev.rangefence.store.directory.GroupEnd;
import dev.rangefence.store.directory.GroupEnds;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.directory.PlacementCaller;
import dev.rangefence.store.directory.PlacementMessage;
import dev.rangefence.store.directory.PlacementMessage.ControllerLog;
import dev.rangefence.store.directory.PlacementMessage.Ends;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps the end of every group that has ended, so that it outlasts the controllers' disks (G18).
 * The nodes pass them to each other through placement's leader.
 */
public final class EndKeeper {
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  private final PlacementCaller placement;
  private final Loop loop;
  private final CompletableFuture<Supplier<ControllerLog>> awaySince = new CompletableFuture<>();
  private GroupEnds known = new GroupEnds();
  private Consumer<List<GroupEnd>> disk = _ -> {};
  private boolean differs;

  public EndKeeper(PlacementCaller placement, Loop loop) {
    this.placement = placement;
    this.loop = loop;
  }

  /** Takes what the node had stored, and has {@code store} keep each change. Any thread. */
  public void persist(List<GroupEnd> stored, Consumer<List<GroupEnd>> store) {
    loop.execute(() -> {
      disk = store;
      known.addAll(stored);
      if (known.all().size() > stored.size()) {
        disk.accept(known.all());
      }
    });
  }

  /** Names who knows where the controllers' log was when this node's replicas last worked. */
  public void dateAbsencesBy(Supplier<ControllerLog> source) {
    awaySince.complete(source);
  }

  /** Compares ends with placement's leader once. Call it on the loop. */
  public CompletableFuture<Void> compare() {
    return placement
        .call(new Ends(known.digest(), differs ? known.all() : List.of()), TIMEOUT)
        .exceptionally(_ -> null)
        .thenAccept(reply -> {
          if (reply instanceof Ends(long digest, List<GroupEnd> ends)) {
            learn(ends);
            differs = digest != known.digest();
          }
        });
  }

  /** For a node without replicas, of which nothing would show the history. Call it on the loop. */
  public void forget() {
    if (!known.all().isEmpty()) {
      known = new GroupEnds();
      disk.accept(List.of());
    }
  }

  /** Takes the log of a group that has retired. Any thread may call it. */
  void add(int group, Ancestry log) {
    List<GroupEnd.Era> eras = log.eras(GroupEnd.Era::new);
    if (!eras.isEmpty()) {
      loop.execute(() -> learn(List.of(new GroupEnd(group, eras))));
    }
  }

  /** Whether placement finds that the cluster can go on without a replica that has this entry. */
  CompletableFuture<Boolean> maySetAside(GroupPoint acknowledged) {
    return accepts(acknowledged)
        .thenCompose(accepted ->
            accepted
                ? awaySince
                    .thenApply(Supplier::get)
                    .thenCompose(
                        it -> accepts(GroupPoint.at(-acknowledged.group(), it.term(), it.index())))
                : completedFuture(false));
  }

  private CompletableFuture<Boolean> accepts(GroupPoint entry) {
    return completedFuture(new PlacementMessage.Leftover(entry))
        .thenComposeAsync(question -> placement.call(question, TIMEOUT), loop)
        .handle((reply, _) -> reply instanceof PlacementMessage.Done);
  }

  private void learn(List<GroupEnd> ends) {
    if (known.addAll(ends)) {
      disk.accept(known.all());
    }
  }
}
