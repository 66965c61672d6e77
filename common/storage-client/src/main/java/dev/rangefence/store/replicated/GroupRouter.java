package dev.rangefence.store.replicated;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Caller;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.directory.PlacementCaller;
import dev.rangefence.store.directory.TabletRoute;
import dev.rangefence.store.replicated.StorageMessage.Elsewhere;
import dev.rangefence.store.replicated.StorageMessage.Forward;
import dev.rangefence.store.replicated.StorageMessage.Later;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import dev.rangefence.store.replicated.StorageMessage.Request;
import dev.rangefence.store.replicated.StorageMessage.Shed;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Takes each errand to the group that has its tablet, and follows the tablet if it has moved. */
final class GroupRouter implements GroupChannel.Listener {
  private static final Duration TICK = Duration.ofMillis(25);
  private static final int MAX_OPEN_ERRANDS = 32_768;
  private static final long MAX_OPEN_WRITE_BYTES = 128 << 20;

  final Routes routes;
  private final Loop loop;
  private final Caller<StorageMessage> caller;
  private final Map<Integer, GroupChannel> channels = new TreeMap<>();
  private int openErrands;
  private long openWriteBytes;
  private boolean ticking;
  private boolean closed;

  GroupRouter(Network network, Loop loop, List<Address> controllers) {
    this.loop = loop;
    this.caller = new Caller<>(network, StorageMessage.PROTOCOL, loop);
    this.routes =
        new Routes(
            loop,
            new PlacementCaller(network, loop, controllers),
            group -> channel(group.group()).suggest(group.members()));
  }

  /** The future completes on the loop, never inside this call. */
  CompletableFuture<Reply> send(long position, Request request) {
    PendingRequest errand = new PendingRequest(position, request, loop.clock().nanos());
    int bytes = errand.writeBytes();
    // Reads stop at half, so that a flood of misses cannot shut out writes and installs.
    int limit = errand.isRead() ? MAX_OPEN_ERRANDS / 2 : MAX_OPEN_ERRANDS;
    if (openErrands >= limit || openWriteBytes + bytes > MAX_OPEN_WRITE_BYTES) {
      shed(errand, WriteResult.Reason.OVERLOADED);
      return errand.reply;
    }
    openErrands++;
    openWriteBytes += bytes;
    if (!ticking) {
      ticking = true;
      loop.schedule(TICK, this::tick);
    }
    dispatch(errand);
    return errand.reply.whenComplete((_, _) -> {
      openErrands--;
      openWriteBytes -= bytes;
    });
  }

  @Override
  public void answered(PendingRequest errand, Reply reply) {
    switch (reply) {
      case Later _ -> retry(errand);
      case Elsewhere(long position, Forward forward) -> {
        if (forward != null && routes.directory.learn(forward.tablet())) {
          channel(forward.tablet().group()).suggest(forward.members());
        } else if (position == errand.position) {
          routes.doubt(position);
        }
        if (position == errand.position) {
          retry(errand);
        } else {
          // One of several keys has moved, and only the sender can part it from the others.
          routes.doubt(position);
          errand.reply.complete(reply);
        }
      }
      default -> errand.reply.complete(reply);
    }
  }

  @Override
  public void retry(PendingRequest errand) {
    loop.schedule(errand.nextPauseNanos(), () -> dispatch(errand));
  }

  void close() {
    closed = true;
    routes.close();
    caller.close();
    channels.values().forEach(GroupChannel::handBack);
  }

  private void dispatch(PendingRequest errand) {
    TabletRoute route = routes.directory.at(errand.position);
    if (closed || errand.isOverdue(loop.clock().nanos())) {
      shed(errand, WriteResult.Reason.UNAVAILABLE);
    } else if (route == null) {
      routes.doubt(errand.position);
      retry(errand);
    } else {
      channel(route.group()).submit(errand);
    }
  }

  private void shed(PendingRequest errand, WriteResult.Reason reason) {
    loop.execute(() -> errand.reply.complete(new Shed(reason)));
  }

  private void tick() {
    for (GroupChannel channel : List.copyOf(channels.values())) {
      PendingRequest stranded = channel.tick();
      if (stranded != null) {
        // The group may have other members by now, or have given its tablets away and ended.
        routes.doubt(stranded.position);
        channel.handBack();
      }
    }
    ticking = openErrands > 0;
    if (ticking) {
      loop.schedule(TICK, this::tick);
    }
  }

  private GroupChannel channel(int group) {
    return channels.computeIfAbsent(group, _ -> new GroupChannel(group, loop, caller, this));
  }
}
