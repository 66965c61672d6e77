package dev.rangefence.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.storage.group.Group;
import dev.rangefence.store.Stored;
import dev.rangefence.store.replicated.StorageMessage;
import dev.rangefence.store.replicated.StorageMessage.Found;
import dev.rangefence.store.replicated.StorageMessage.Later;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import dev.rangefence.store.replicated.StorageMessage.Scanned;
import dev.rangefence.store.replicated.StorageMessage.Standing;
import dev.rangefence.store.replicated.StorageMessage.ToGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Serves one store's connection. It needs no bound of its own on open requests, since each group
 * sheds what it has no room for.
 */
final class DataLink implements Receiver<StorageMessage> {
  private static final int LARGE_BYTES = 64 << 10;

  private final Link<StorageMessage> link;
  private final Groups groups;
  private final RequestCounts ledger;

  DataLink(Link<StorageMessage> link, Groups groups, RequestCounts ledger) {
    this.link = link;
    this.groups = groups;
    this.ledger = ledger;
  }

  @Override
  public void onMessage(long call, StorageMessage message) {
    if (!(message instanceof ToGroup(int id, StorageMessage.Request request))) {
      link.close();
      return;
    }
    String sender = link.peer().name();
    Group group = groups.get(id);
    CompletableFuture<Reply> reply =
        group == null ? completedFuture(new Standing(false, 0, List.of())) : group.answer(request);
    reply.thenAccept(answer ->
        link.loop()
            .run(() -> {
              ledger.note(sender, request, answer);
              // Hundreds of large values at once would overrun the link's backlog, and close it.
              link.send(call, isLarge(answer) && !link.writable() ? new Later() : answer);
            }));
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
