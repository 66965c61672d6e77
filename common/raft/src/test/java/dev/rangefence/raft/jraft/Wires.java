package dev.rangefence.raft.jraft;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import java.time.Duration;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** One node's real network, less the messages that a test wants lost or late. */
final class Wires implements Network {
  /** What the other end of each link is taken to know. */
  volatile ClusterVersion peerVersion = ClusterVersion.CURRENT;

  private final Network real;
  private final BiPredicate<Address, Object> lost;
  private final Function<Address, Duration> delay;

  /** {@code lost} is asked of each request to an address, and of each reply from it. */
  Wires(Network real, BiPredicate<Address, Object> lost, Function<Address, Duration> delay) {
    this.real = real;
    this.lost = lost;
    this.delay = delay;
  }

  @Override
  public Affiliation affiliation() {
    return real.affiliation();
  }

  @Override
  public <M> Link<M> connect(Address to, Protocol<M> protocol, Loop loop, Receiver<M> receiver) {
    Link<M> link =
        real.connect(
            to,
            protocol,
            loop,
            new Receiver<>() {
              @Override
              public void onOpen() {
                receiver.onOpen();
              }

              @Override
              public void onMessage(long call, M reply) {
                if (!lost.test(to, reply)) {
                  receiver.onMessage(call, reply);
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
            });
    return new Link<>() {

      @Override
      public void send(long call, M request) {
        if (lost.test(to, request)) {
          return;
        }
        Duration late = delay.apply(to);
        if (late.isZero()) {
          link.send(call, request);
        } else {
          loop.schedule(late, () -> link.send(call, request));
        }
      }

      @Override
      public Loop loop() {
        return link.loop();
      }

      @Override
      public Peer peer() {
        return link.peer();
      }

      @Override
      public ClusterVersion peerVersion() {
        return peerVersion;
      }

      @Override
      public boolean writable() {
        return link.writable();
      }

      @Override
      public void pauseReads(boolean paused) {
        link.pauseReads(paused);
      }

      @Override
      public void close() {
        link.close();
      }
    };
  }
}
