package dev.rangefence.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Address;
import dev.rangefence.core.internal.MemoryBudget;
import dev.rangefence.core.link.CallFailure;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.storage.group.Group;
import dev.rangefence.store.Page;
import dev.rangefence.store.StampedPage;
import dev.rangefence.store.Stored;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.replicated.StorageMessage;
import dev.rangefence.store.replicated.StorageMessage.Found;
import dev.rangefence.store.replicated.StorageMessage.FromLeader;
import dev.rangefence.store.replicated.StorageMessage.InDoubt;
import dev.rangefence.store.replicated.StorageMessage.Later;
import dev.rangefence.store.replicated.StorageMessage.Relay;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import dev.rangefence.store.replicated.StorageMessage.Scanned;
import dev.rangefence.store.replicated.StorageMessage.Standing;
import dev.rangefence.store.replicated.StorageMessage.ToGroup;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Serves one store's connection. It needs no bound of its own on open requests, since each group
 * sheds what it has no room for, and the store's windows bound what is relayed.
 */
final class DataLink implements Receiver.Shedding<StorageMessage> {
  private static final int LARGE_BYTES = 64 << 10;
  private static final Standing NO_LEADER = new Standing(false, 0, List.of());
  private static final StorageMessage NO_MEMORY =
      new StorageMessage.Shed(WriteResult.Reason.OVERLOADED);

  /** What all of a node's links share, however many groups it has: open writes, and replies. */
  record Budgets(MemoryBudget writes, MemoryBudget replies) {
    Budgets() {
      this(MemoryBudget.partOfHeap(10), MemoryBudget.partOfHeap(16));
    }
  }

  private final Link<StorageMessage> link;
  private final Caller<StorageMessage> leaders;
  private final Groups groups;
  private final RequestCounts counts;
  private final Budgets budgets;

  DataLink(
      Link<StorageMessage> link,
      Network network,
      Groups groups,
      RequestCounts counts,
      Budgets budgets) {
    this.budgets = budgets;
    this.link = link;
    this.leaders = new Caller<>(network, StorageMessage.PROTOCOL, link.loop());
    this.groups = groups;
    this.counts = counts;
  }

  @Override
  public void onMessage(long call, StorageMessage message) {
    switch (message) {
      case ToGroup request -> admit(call, request, this::serve);
      case Relay(ToGroup request) -> admit(call, request, this::relay);
      default -> link.close();
    }
  }

  @Override
  public void onClosed(Closure why) {
    leaders.close();
  }

  @Override
  public void onDropped(long call) {
    link.send(call, NO_MEMORY);
  }

  /** Has {@code work} answer the request, if there is memory to hold it meanwhile. */
  private void admit(
      long call, ToGroup asked, Function<ToGroup, CompletableFuture<StorageMessage>> work) {
    long bytes = asked.request() instanceof StorageMessage.Apply(Write write) ? write.cost() : 0;
    if (!budgets.writes.tryTake(bytes)) {
      link.send(call, NO_MEMORY);
      return;
    }
    work.apply(asked)
        .whenComplete((_, _) -> budgets.writes.release(bytes))
        .thenAccept(answer -> deliver(call, answer));
  }

  private CompletableFuture<StorageMessage> serve(ToGroup asked) {
    String sender = link.peer().name();
    long arrivedNanos = link.loop().clock().nanos();
    Group group = groups.serving(asked.group());
    CompletableFuture<StorageMessage> answer =
        group == null ? completedFuture(NO_LEADER) : group.answer(sender, asked.request());
    return answer.thenApply(message -> {
      counts.note(
          sender,
          asked.request(),
          message instanceof FromLeader led ? led.reply() : (Reply) message,
          arrivedNanos);
      return message;
    });
  }

  /** G12. The leader checks the request as any other, so a late relay is only a late request. */
  private CompletableFuture<StorageMessage> relay(ToGroup asked) {
    Optional<Address> leader =
        Optional.ofNullable(groups.serving(asked.group())).flatMap(Group::otherLeader);
    if (leader.isEmpty()) {
      return completedFuture(NO_LEADER);
    }
    return leaders
        .call(leader.get(), asked, Group.RELAY_TIMEOUT)
        .exceptionally(failure -> CallFailure.mayHaveArrived(failure) ? new InDoubt() : NO_LEADER);
  }

  /** From any thread. A large reply that finds no memory is dropped, and asked for again. */
  private void deliver(long call, StorageMessage answer) {
    long bytes = bytesOf(answer);
    if (bytes <= LARGE_BYTES) {
      link.loop().run(() -> link.send(call, answer));
    } else if (budgets.replies.tryTake(bytes)) {
      link.loop()
          .run(() -> {
            link.send(call, link.writable() && link.hasRoomFor(bytes) ? answer : later(answer));
            budgets.replies.release(bytes);
          });
    } else {
      deliver(call, later(answer));
    }
  }

  private static StorageMessage later(StorageMessage answer) {
    return new FromLeader(((FromLeader) answer).point(), new Later());
  }

  /** Small values count for nothing, even if they share a reply. */
  private static long bytesOf(StorageMessage answer) {
    return switch (answer instanceof FromLeader led ? led.reply() : answer) {
      case Found(Stored stored) -> stored.valueBytes();
      case StorageMessage.FoundEach found ->
          found.valueBytes() > (long) LARGE_BYTES * found.stored().size() ? found.valueBytes() : 0;
      case Scanned(Page page) -> page.bytes();
      case StorageMessage.Listed(StampedPage listed) ->
          listed.page().entries().stream().mapToLong(row -> row.key().length()).sum();
      default -> 0;
    };
  }
}
