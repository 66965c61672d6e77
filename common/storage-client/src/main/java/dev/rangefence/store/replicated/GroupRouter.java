package dev.rangefence.store.replicated;

import dev.rangefence.core.Address;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.time.Loop;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.directory.PlacementCaller;
import dev.rangefence.store.directory.TabletRoute;
import dev.rangefence.store.directory.Witness;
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
import java.util.stream.IntStream;

/** Takes each request to the group that has its tablet, and follows the tablet if it has moved. */
final class GroupRouter implements GroupChannel.Listener {
  private static final Duration TICK = Duration.ofMillis(25);
  private static final int MAX_OPEN_REQUESTS = 32_768;
  private static final long MAX_OPEN_WRITE_BYTES = 128 << 20;

  final Routes routes;
  private final Loop loop;
  private final Witness witness;
  private final Map<Integer, LeaderNews> news;
  private final StorageCaller caller;
  private final StorageCaller reads;
  private final List<StorageCaller> lanes;
  private final Map<Integer, GroupChannel> channels = new TreeMap<>();
  private int openRequests;
  private long openWriteBytes;
  private boolean ticking;
  private boolean closed;

  GroupRouter(
      Network network,
      SharedLinks links,
      Loop loop,
      List<Address> controllers,
      Witness witness,
      Map<Integer, LeaderNews> news) {
    this.news = news;
    this.witness = witness;
    this.loop = loop;
    this.caller = new StorageCaller(links, StorageMessage.PROTOCOL, loop);
    this.reads = new StorageCaller(links, StorageMessage.READS, loop);
    this.lanes =
        IntStream.range(0, Lane.COUNT)
            .mapToObj(lane -> new StorageCaller(links, Lane.protocol(lane), loop))
            .toList();
    this.routes =
        new Routes(
            loop,
            new PlacementCaller(network, loop, controllers),
            group -> channel(group.group()).suggest(group.members()));
  }

  /** The future completes on the loop, never inside this call. */
  CompletableFuture<Reply> send(long position, Request request) {
    return send(position, request, PendingRequest.PATIENCE_NANOS);
  }

  CompletableFuture<Reply> send(long position, Request request, long patienceNanos) {
    return send(new PendingRequest(position, request, loop.clock().nanos(), patienceNanos));
  }

  CompletableFuture<Reply> send(PendingRequest pending) {
    int bytes = pending.writeBytes();
    // Reads stop at half, so that a flood of misses cannot shut out writes and installs.
    int limit = pending.isRead() ? MAX_OPEN_REQUESTS / 2 : MAX_OPEN_REQUESTS;
    if (openRequests >= limit || openWriteBytes + bytes > MAX_OPEN_WRITE_BYTES) {
      shed(pending, WriteResult.Reason.OVERLOADED);
      return pending.reply;
    }
    openRequests++;
    openWriteBytes += bytes;
    if (!ticking) {
      ticking = true;
      loop.schedule(TICK, this::tick);
    }
    dispatch(pending);
    return pending.reply.whenComplete((_, _) -> {
      openRequests--;
      openWriteBytes -= bytes;
    });
  }

  @Override
  public void answered(PendingRequest pending, Reply reply) {
    switch (reply) {
      case Later _ -> retry(pending);
      case Elsewhere(long position, Forward forward) -> {
        if (forward != null && routes.directory.learn(forward.tablet())) {
          channel(forward.tablet().group()).suggest(forward.members());
        } else if (position == pending.position) {
          routes.doubt(position);
        }
        if (position == pending.position) {
          retry(pending);
        } else {
          // One of several keys has moved, and only the sender can part it from the others.
          routes.doubt(position);
          pending.reply.complete(reply);
        }
      }
      default -> pending.reply.complete(reply);
    }
  }

  @Override
  public void retry(PendingRequest pending) {
    loop.schedule(pending.nextPauseNanos(), () -> dispatch(pending));
  }

  /** Reminds the groups that may have leapt, though no request waits for them (G9). */
  void remindGroups() {
    witness.groupsToRemind().forEach(group -> channel(group).findLeader());
  }

  void close() {
    closed = true;
    routes.close();
    caller.close();
    reads.close();
    lanes.forEach(StorageCaller::close);
    channels.values().forEach(GroupChannel::handBack);
  }

  private void dispatch(PendingRequest pending) {
    TabletRoute route = routes.directory.at(pending.position);
    if (closed || pending.isOverdue(loop.clock().nanos())) {
      shed(pending, WriteResult.Reason.UNAVAILABLE);
    } else if (!witness.isEnrolled()) {
      retry(pending);
    } else if (route == null) {
      routes.doubt(pending.position);
      retry(pending);
    } else {
      channel(route.group()).submit(pending);
    }
  }

  private void shed(PendingRequest pending, WriteResult.Reason reason) {
    loop.execute(() -> pending.reply.complete(new Shed(reason)));
  }

  private void tick() {
    Iterable<Lane> inUse = () -> channels.values().stream().map(it -> it.lane).iterator();
    for (GroupChannel channel : List.copyOf(channels.values())) {
      channel.lane.closeUnused(inUse);
      PendingRequest stranded = channel.tick();
      if (stranded != null) {
        // The group may have other members by now, or have given its tablets away and ended.
        routes.doubt(stranded.position);
        channel.handBack();
      }
    }
    ticking = openRequests > 0;
    if (ticking) {
      loop.schedule(TICK, this::tick);
    }
  }

  private GroupChannel channel(int group) {
    return channels.computeIfAbsent(
        group,
        _ ->
            new GroupChannel(
                group,
                loop,
                new GroupChannel.Callers(caller, lanes.get(Lane.numberOf(group)), reads),
                witness,
                news.computeIfAbsent(group, _ -> new LeaderNews(loop.clock().nanos())),
                this));
  }
}
