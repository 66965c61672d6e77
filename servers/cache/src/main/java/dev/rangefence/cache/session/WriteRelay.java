package dev.rangefence.cache.session;

import dev.rangefence.cache.keys.Shards;
import dev.rangefence.cache.peers.PeerLinks;
import dev.rangefence.core.Address;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.Transaction;

/**
 * Joins a client's link to a channel to an owner that the client cannot reach (C11). On the
 * client's link's loop.
 *
 * <p>It is only a longer wire. It passes each write on once and unchanged, with the client's map
 * epoch and deadline, and never dials again or answers in the owner's place. So the owner's rules
 * hold as on a direct link. The owner sees this server's rights, so the session checks the client's
 * first.
 */
final class WriteRelay implements Receiver<CacheMessage> {
  private final Link<CacheMessage> client;
  private final Link<CacheMessage> owner;
  private final Permission permission;

  WriteRelay(
      Link<CacheMessage> client, long call, Address to, PeerLinks peers, Permission permission) {
    this.client = client;
    this.permission = permission;
    this.owner = peers.connect(to, this);
    owner.send(call, new Request.Ping());
    client.pauseReads(true);
  }

  /** Anything but a write, and what goes with one, ends the link. */
  void pass(long call, Request request) {
    switch (request) {
      case Request.Write write -> count(write.transaction());
      case Request.Reserve _, Request.Ping _, Request.Present _ -> {}
      default -> {
        client.close();
        return;
      }
    }
    owner.send(call, request);
    client.pauseReads(!owner.writable());
  }

  /**
   * The write tells of a client that cannot reach the owner, and yet the owner counts it as work
   * that has reached it (L8). So it is complained of twice: once to cancel that, and once to count.
   */
  private void count(Transaction write) {

    permission.countAgainstOwner(write.anyKey().position(), 2 * Shards.loadOf(write));
  }

  void close() {
    owner.close();
  }

  @Override
  public void onOpen() {
    onWritable();
  }

  @Override
  public void onWritable() {
    client.pauseReads(false);
  }

  @Override
  public void onMessage(long call, CacheMessage message) {
    client.send(call, message);
  }

  @Override
  public void onClosed(Closure why) {
    client.close();
  }
}
