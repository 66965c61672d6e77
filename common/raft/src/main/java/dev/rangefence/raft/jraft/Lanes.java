package dev.rangefence.raft.jraft;

import static java.util.Objects.requireNonNull;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Closure;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A <i>lane</i> is a peer loop with its own connections. A group has the same lane on every node,
 * and the protocol's name says which, so its messages arrive on the thread that handles them.
 */
final class Lanes {
  private Lanes() {}

  static int numberOf(String group) {
    return Math.floorMod(group.hashCode(), JRaftConsensus.LANES);
  }

  static Protocol<RaftMessage> protocol(int lane) {
    return RaftMessage.PROTOCOL.named("raft-lane-" + lane);
  }

  static Caller<RaftMessage> caller(int lane, Network network, Loop loop) {
    return new Caller<>(new ToEitherRelease(network), protocol(lane), loop);
  }

  /** Release 0.4 serves no lanes, but takes the same messages under the protocol's plain name. */
  private static final class ToEitherRelease implements Network {
    /** Part of how that release turns away a protocol that it does not know. */
    private static final String NOT_SERVED = " is not serving '";

    private final Network network;

    /** Those whose next connection asks for the plain name. */
    private final Set<Address> laneless = new HashSet<>();

    ToEitherRelease(Network network) {
      this.network = network;
    }

    @Override
    public Affiliation affiliation() {
      return network.affiliation();
    }

    @Override
    public <M> Link<M> connect(Address to, Protocol<M> lane, Loop loop, Receiver<M> receiver) {
      boolean plain = laneless.remove(to);
      Attempt<M> attempt = new Attempt<>(to, plain, receiver);
      Protocol<M> protocol = plain ? lane.named(RaftMessage.PROTOCOL.name()) : lane;
      attempt.link = network.connect(to, protocol, loop, attempt);
      return attempt.link;
    }

    private final class Attempt<M> implements Receiver<M> {
      private final Address to;
      private final boolean plain;
      private final Receiver<M> receiver;
      private @Nullable Link<M> link;

      Attempt(Address to, boolean plain, Receiver<M> receiver) {
        this.to = to;
        this.plain = plain;
        this.receiver = receiver;
      }

      @Override
      public void onOpen() {
        if (plain && requireNonNull(link).peerVersion().isAtLeast(ClusterVersion.V0_5)) {
          link.close(); // It was only starting, and has its lanes by now.
        } else {
          receiver.onOpen();
        }
      }

      @Override
      public void onMessage(long call, M message) {
        receiver.onMessage(call, message);
      }

      @Override
      public void onWritable() {
        receiver.onWritable();
      }

      @Override
      public void onClosed(Closure why) {
        if (!plain && why.reason().contains(NOT_SERVED)) {
          laneless.add(to);
          receiver.onClosed(Closure.DIAL_AGAIN);
        } else {
          receiver.onClosed(why);
        }
      }
    }
  }
}
