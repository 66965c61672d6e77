package dev.rangefence.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.link.CallFailure;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.storage.group.Group;
import dev.rangefence.store.Stored;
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

/**
 * Serves one store's connection. It needs no bound of its own on open requests, since each group
 * sheds what it has no room for, and the store's windows bound what is relayed.
 */
final class DataLink implements Receiver<StorageMessage> {
  private static final int LARGE_BYTES = 64 << 10;
  private static final Standing NO_LEADER = new Standing(false, 0, List.of());

  private final Link<StorageMessage> link;
  private final Caller<StorageMessage> leaders;
  private final Groups groups;
  private final RequestCounts counts;

  DataLink(Link<StorageMessage> link, Network network, Groups groups, RequestCounts counts) {
    this.link = link;
    this.leaders = new Caller<>(network, StorageMessage.PROTOCOL, link.loop());
    this.groups = groups;
    this.counts = counts;
  }

  @Override
  public void onMessage(long call, StorageMessage message) {
    switch (message) {
      case ToGroup request -> serve(call, request);
      case Relay(ToGroup request) -> relay(call, request);
      default -> link.close();
    }
  }

  @Override
  public void onClosed(Closure why) {
    leaders.close();
  }

  private void serve(long call, ToGroup asked) {
    String sender = link.peer().name();
    Group group = groups.get(asked.group());
    CompletableFuture<StorageMessage> answer =
        group == null ? completedFuture(NO_LEADER) : group.answer(asked.request());
    answer.thenAccept(message ->
        link.loop()
            .run(() -> {
              counts.note(
                  sender,
                  asked.request(),
                  message instanceof FromLeader led ? led.reply() : (Reply) message);
              send(call, message);
            }));
  }

  /** G12. The leader checks the request as any other, so a late relay is only a late request. */
  private void relay(long call, ToGroup asked) {
    Optional<Address> leader =
        Optional.ofNullable(groups.get(asked.group())).flatMap(Group::otherLeader);
    if (leader.isEmpty()) {
      send(call, NO_LEADER);
      return;
    }
    leaders
        .call(leader.get(), asked, Group.RELAY_TIMEOUT)
        .exceptionally(failure -> CallFailure.mayHaveArrived(failure) ? new InDoubt() : NO_LEADER)
        .thenAccept(answer -> send(call, answer));
  }

  /** Hundreds of large values at once would overrun the link's backlog, and close it. */
  private void send(long call, StorageMessage answer) {
    link.send(
        call,
        answer instanceof FromLeader led && isLarge(led.reply()) && !link.writable()
            ? new FromLeader(led.position(), new Later())
            : answer);
  }

  private static boolean isLarge(Reply reply) {
    return reply instanceof Scanned
        || reply instanceof StorageMessage.FoundTogether
        || reply instanceof StorageMessage.Listed
        || (reply instanceof Found(Stored(_, Bytes value))
            && value != null
            && value.length() > LARGE_BYTES);
  }
}
