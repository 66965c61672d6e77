package dev.rangefence.client.links;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;

/**
 * A link to an owner that runs through another cache server (C11). It opens when the owner's time
 * has come back that way. A relay or an owner of an earlier release refuses instead, which closes
 * it. Send nothing on it before it has opened.
 */
public final class RelayedLink implements Link<CacheMessage>, Receiver<CacheMessage> {
  private final Link<CacheMessage> toRelay;
  private final Receiver<CacheMessage> receiver;
  private boolean open;

  public RelayedLink(
      Network network, Loop loop, Address relay, Address owner, Receiver<CacheMessage> receiver) {
    this.receiver = receiver;
    this.toRelay = network.connect(relay, CacheMessage.PROTOCOL, loop, this);
    toRelay.send(new Request.Relay(owner));
  }

  @Override
  public void onMessage(long call, CacheMessage message) {
    if (open) {
      receiver.onMessage(call, message);
    } else if (message instanceof Reply.Pong pong && pong.time() != null) {
      open = true;
      receiver.onOpen();
    } else {
      close();
    }
  }

  @Override
  public void onWritable() {
    receiver.onWritable();
  }

  @Override
  public void onClosed(Closure why) {
    receiver.onClosed(why);
  }

  @Override
  public Loop loop() {
    return toRelay.loop();
  }

  @Override
  public Peer peer() {
    return toRelay.peer();
  }

  @Override
  public void send(long call, CacheMessage message) {
    toRelay.send(call, message);
  }

  @Override
  public boolean writable() {
    return toRelay.writable();
  }

  @Override
  public void pauseReads(boolean paused) {
    toRelay.pauseReads(paused);
  }

  @Override
  public void close() {
    toRelay.close();
  }
}
