package dev.rangefence.bench.driver;

import dev.rangefence.bench.driver.Application.Caller;
import dev.rangefence.bench.load.Count;
import dev.rangefence.bench.load.Driver;
import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.Pacer;
import dev.rangefence.bench.load.PreciseSleep;
import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.core.Address;
import dev.rangefence.net.Loops;
import dev.rangefence.node.security.TlsFolder;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The least that an asynchronous client of Valkey or memcached can be, on the Netty and the TLS
 * that Rangefence's client uses. Each of its loops has a link to every server, so a query changes
 * threads only once. It has no timeouts, retries or reconnection.
 */
final class NettyPeerDriver implements Driver {
  private static final int READ_BYTES = 256 << 10;

  private final Endpoint endpoint;
  private final Traffic traffic;
  private final Application application;
  private final boolean namesFit;
  private final LongAdder localReads = new LongAdder();
  private @Nullable SslContext tls;

  private record Lane(EventLoop loop, List<PeerLink> links) {}

  NettyPeerDriver(Endpoint endpoint, Traffic traffic, Application application) {
    this.endpoint = endpoint;
    this.traffic = traffic;
    this.application = application;
    namesFit = endpoint.library() != Library.MEMCACHED || MemcachedClient.takesNamesOf(traffic);
  }

  @Override
  public LoadClient connect() throws IOException {
    Path credentials = endpoint.credentials();
    if (credentials != null && tls == null) {
      tls =
          SslContextBuilder.forClient()
              .trustManager(new TlsFolder(credentials).authority().toFile())
              .endpointIdentificationAlgorithm(null)
              .protocols("TLSv1.3")
              .build();
    }
    return new Client();
  }

  @Override
  public Map<Count, Long> totals() {
    return Map.of(Count.READS_LOCAL, localReads.sum());
  }

  private PeerLink open(EventLoop loop, Address server, @Nullable TrackedCopies copies) {
    Channel channel =
        new Bootstrap()
            .group(loop)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
            .option(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(READ_BYTES))
            .handler(new ChannelInboundHandlerAdapter())
            .connect(server.host(), server.port())
            .syncUninterruptibly()
            .channel();
    PeerLink link =
        endpoint.library() == Library.MEMCACHED
            ? new MemcachedLink(channel, namesFit)
            : new ValkeyLink(channel, copies);
    if (tls != null) {
      SslHandler sealing = tls.newHandler(channel.alloc());
      sealing.setWrapDataSize(0);
      channel.pipeline().addLast(sealing);
      sealing.handshakeFuture().syncUninterruptibly();
    }
    channel.pipeline().addLast(link);
    if (link instanceof ValkeyLink valkey) {
      Outcome greeted = new Outcome();
      loop.execute(() -> {
        valkey.greet();
        valkey.expect(greeted);
      });
      greeted.join();
    }
    return link;
  }

  /** Of a command that returns no value. */
  private static final class Outcome extends CompletableFuture<Boolean> implements PeerLink.Waiter {
    @Override
    public void answered(byte @Nullable [] value) {
      complete(true);
    }

    @Override
    public void failed(Throwable cause) {
      completeExceptionally(cause);
    }
  }

  private final class Client implements LoadClient {
    private final Loops loops = new Loops("peer", application.peerLoops());
    private final List<Lane> lanes = new ArrayList<>();
    private final @Nullable TrackedCopies copies =
        endpoint.library() == Library.JEDIS_TRACKING ? new TrackedCopies(application.room()) : null;

    Client() {
      for (int i = 0; i < application.peerLoops(); i++) {
        EventLoop loop = loops.group().next();
        lanes.add(
            new Lane(
                loop,
                endpoint.servers().stream().map(server -> open(loop, server, copies)).toList()));
      }
    }

    private Lane anyLane() {
      return lanes.get(ThreadLocalRandom.current().nextInt(lanes.size()));
    }

    @Override
    public void drive(Pacer pacer) {
      PreciseSleep.drive(pacer, application.callers());
    }

    @Override
    public void read(Query query) {
      Shards shards = new Shards(query, traffic, endpoint.servers().size());
      int asked = 0;
      for (int index = 0; index < query.size(); index++) {
        if (copies != null && copies.answer(query, index, traffic.name(query.key(index)))) {
          localReads.increment();
        } else {
          shards.ask(index);
          asked++;
        }
      }
      if (asked == 0) {
        query.done();
        return;
      }
      Fetch fetch = new Fetch(query, shards, asked, copies);
      Lane lane = anyLane();
      lane.loop.execute(() -> fetch.send(lane.links));
      if (application.caller() == Caller.BLOCKING) {
        fetch.settle(fetch.ended.join());
      } else {
        var _ = fetch.ended.thenAccept(fetch::settle);
      }
    }

    @Override
    public void write(Write write) {
      byte[] name = traffic.name(write.key());
      byte[] value = write.deletes() ? null : write.newValue();
      Outcome outcome = new Outcome();
      var _ =
          outcome.whenComplete((_, failure) -> {
            if (failure == null) {
              write.committed();
            } else {
              write.unknown(failure);
            }
          });
      Lane lane = anyLane();
      PeerLink link = lane.links.get(Shards.of(name, lane.links.size()));
      lane.loop.execute(() -> {
        link.put(name, value);
        link.expect(outcome);
      });
    }

    @Override
    public void close() {
      loops.close();
    }
  }

  /**
   * The keys of one query that travel. They are checked once all have come, as Rangefence's are.
   */
  private static final class Fetch {
    final CompletableFuture<Optional<Throwable>> ended = new CompletableFuture<>();
    private final Query query;
    private final Shards shards;
    private final @Nullable TrackedCopies copies;
    private final byte[][] values;
    private int open;

    Fetch(Query query, Shards shards, int asked, @Nullable TrackedCopies copies) {
      this.query = query;
      this.shards = shards;
      this.copies = copies;
      values = new byte[query.size()][];
      open = asked;
    }

    void send(List<PeerLink> links) {
      for (int first = 0; first < values.length; first++) {
        int shard = shards.shardOf(first);
        if (shard >= 0 && shards.next(shard, -1) == first) {
          PeerLink link = links.get(shard);
          link.get(shards.names(shard));
          for (int index = first; index >= 0; index = shards.next(shard, index)) {
            link.expect(new Slot(index));
          }
        }
      }
    }

    void settle(Optional<Throwable> failure) {
      if (failure.isPresent()) {
        query.fail(failure.get());
        return;
      }
      for (int index = 0; index < values.length; index++) {
        if (shards.shardOf(index) >= 0) {
          query.answer(index, values[index]);
        }
      }
      query.done();
    }

    private final class Slot implements PeerLink.Waiter {
      private final int index;

      Slot(int index) {
        this.index = index;
      }

      @Override
      public void answered(byte @Nullable [] value) {
        if (value != null) {
          values[index] = value;
        }
        if (copies != null) {
          copies.keep(shards.name(index), value);
        }
        if (--open == 0) {
          ended.complete(Optional.empty());
        }
      }

      @Override
      public void failed(Throwable cause) {
        ended.complete(Optional.of(cause));
      }
    }
  }
}
