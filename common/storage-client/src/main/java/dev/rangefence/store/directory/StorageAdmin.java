package dev.rangefence.store.directory;

import dev.rangefence.core.Address;
import dev.rangefence.core.Interval;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.directory.PlacementMessage.Done;
import dev.rangefence.store.directory.PlacementMessage.DropGuards;
import dev.rangefence.store.directory.PlacementMessage.Failed;
import dev.rangefence.store.directory.PlacementMessage.GetOverview;
import dev.rangefence.store.directory.PlacementMessage.GetRefusals;
import dev.rangefence.store.directory.PlacementMessage.MoveTablet;
import dev.rangefence.store.directory.PlacementMessage.NotLeader;
import dev.rangefence.store.directory.PlacementMessage.Overview;
import dev.rangefence.store.directory.PlacementMessage.Reconciling;
import dev.rangefence.store.directory.PlacementMessage.Refusals;
import dev.rangefence.store.directory.PlacementMessage.SetDraining;
import dev.rangefence.store.directory.PlacementMessage.SplitTablet;
import dev.rangefence.store.directory.StorageAdminException.Kind;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * An operator's view of storage. Everything goes through the controllers, since clients may not
 * reach storage nodes. Any thread may call it; its futures fail with {@link StorageAdminException}.
 */
public final class StorageAdmin implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration QUICK = Duration.ofSeconds(2);
  private static final Duration SLOW = Duration.ofMinutes(10);

  private final Loop loop;
  private final PlacementCaller placement;

  public StorageAdmin(Network network, Loop loop, List<Address> controllers) {
    this.loop = loop;
    this.placement = new PlacementCaller(network, loop, controllers);
  }

  public CompletableFuture<StorageOverview> overview() {
    return ask(new GetOverview(), Overview.class, true).thenApply(Overview::overview);
  }

  /** Splits the tablet that holds {@code position}. */
  public CompletableFuture<Void> split(long position) {
    return change(new SplitTablet(position));
  }

  /** Moves the tablet that holds {@code position}. Balancing may later move it again. */
  public CompletableFuture<Void> move(long position, int group) {
    return change(new MoveTablet(position, group));
  }

  /**
   * Makes every tablet lose its guards, and its floor too if so asked (G6). Only storage nodes that
   * were started for fault testing obey.
   */
  public CompletableFuture<Void> dropGuards(boolean floorToo) {
    return change(new DropGuards(floorToo));
  }

  /** Starts to move everything off a node. The overview shows it as drained once that is done. */
  public CompletableFuture<Void> drain(String node) {
    return ask(new SetDraining(node, true), Done.class, true).thenAccept(_ -> {});
  }

  public CompletableFuture<Void> undrain(String node) {
    return ask(new SetDraining(node, false), Done.class, true).thenAccept(_ -> {});
  }

  /** Has the cluster remember a whole backup, so that it can say when the next is overdue. */
  public CompletableFuture<Void> noteBackup(Instant instant) {
    return ask(new PlacementMessage.NoteBackup(instant.toEpochMilli()), Done.class, true)
        .thenAccept(_ -> {});
  }

  /** See {@link PlacementMessage.Reconcile}. With an empty list and false, it only looks. */
  public CompletableFuture<Reconciliation> reconcile(List<Interval> giveUp, boolean despiteDoubts) {
    return ask(new PlacementMessage.Reconcile(giveUp, despiteDoubts), Reconciling.class, true)
        .thenApply(Reconciling::state);
  }

  public CompletableFuture<PlacementMessage.Disputed> dispute() {
    return ask(new PlacementMessage.GetDispute(), PlacementMessage.Disputed.class, true);
  }

  /**
   * Has the cluster go on with its own history, unless more than {@code shown} speaks against it.
   */
  public CompletableFuture<Void> disown(PlacementMessage.Disputed shown) {
    return ask(new PlacementMessage.Disown(shown.evidence()), Done.class, true).thenAccept(_ -> {});
  }

  /** The recent writes to {@code position} that were refused, by any node that can be reached. */
  public CompletableFuture<List<RefusedWrite>> refusedWrites(long position) {
    return ask(new GetRefusals(position), Refusals.class, true).thenApply(Refusals::writes);
  }

  @Override
  public void close() {
    placement.close();
  }

  /** Finds a leader that answers first, so that the change is not left waiting at a paused one. */
  private CompletableFuture<Void> change(PlacementMessage request) {
    return overview().thenCompose(_ -> ask(request, Done.class, false)).thenAccept(_ -> {});
  }

  private <T> CompletableFuture<T> ask(
      PlacementMessage request, Class<T> answer, boolean repeatable) {
    Question<T> question = new Question<>(request, answer, repeatable);
    loop.execute(question::attempt);
    return question.result;
  }

  private final class Question<T> {
    final CompletableFuture<T> result = new CompletableFuture<>();
    private final long startNanos = loop.clock().nanos();
    private final PlacementMessage request;
    private final Class<T> answer;
    private final boolean repeatable;

    Question(PlacementMessage request, Class<T> answer, boolean repeatable) {
      this.request = request;
      this.answer = answer;
      this.repeatable = repeatable;
    }

    void attempt() {
      placement
          .call(request, repeatable ? QUICK : SLOW)
          .whenComplete((reply, failure) -> {
            switch (reply) {
              case null -> unanswered(failure);
              case NotLeader _ -> fail(Kind.UNAVAILABLE, "the controllers have no leader");
              case Failed(Kind kind, String why) -> fail(kind, why);
              default -> result.complete(answer.cast(reply));
            }
          });
    }

    private void unanswered(Throwable failure) {
      StorageAdminException cause = StorageAdminException.in(failure);
      fail(cause.kind(), cause.why());
    }

    private void fail(Kind kind, String why) {
      boolean again = kind == Kind.UNAVAILABLE || (kind == Kind.UNKNOWN && repeatable);
      if (again && loop.clock().nanos() - startNanos < PATIENCE.toNanos()) {
        loop.schedule(PAUSE, this::attempt);
      } else {
        result.completeExceptionally(new StorageAdminException(kind, why));
      }
    }
  }
}
