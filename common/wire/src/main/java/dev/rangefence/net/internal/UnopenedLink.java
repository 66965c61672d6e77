package dev.rangefence.net.internal;

import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.time.Loop;

/** A link for which there was no socket. It is closed from the start. */
public record UnopenedLink<M>(Loop loop) implements Link<M> {
  @Override
  public Peer peer() {
    throw new IllegalStateException("the link is not open");
  }

  @Override
  public void send(long call, M message) {}

  @Override
  public boolean writable() {
    return false;
  }

  @Override
  public void pauseReads(boolean paused) {}

  @Override
  public void close() {}
}
