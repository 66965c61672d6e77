package dev.rangefence.bench.driver;

import dev.rangefence.bench.load.Count;
import dev.rangefence.bench.load.Driver;
import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.core.Address;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Connection;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.JedisSocketFactory;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.PushConsumerContext;

/**
 * The Redis protocol through Jedis, with one pipelined MGET for each query and server.
 *
 * <p>Given room for copies, it uses Valkey's client-side caching ({@code CLIENT TRACKING}).
 */
final class JedisDriver implements Driver {
  private final List<Address> servers;
  private final PeerSockets sockets;
  private final Traffic traffic;
  private final Endpoint endpoint;
  private final long copyBytes;
  private final LongAdder localReads = new LongAdder();

  JedisDriver(Endpoint endpoint, Traffic traffic, long copyBytes) {
    this.servers = endpoint.servers();
    sockets = new PeerSockets(endpoint);
    this.endpoint = endpoint;
    this.traffic = traffic;
    this.copyBytes = copyBytes;
    // With the default of 8 KB, a 20 KB value costs three system calls.
    System.getProperties().putIfAbsent("jedis.bufferSize", "131072");
  }

  @Override
  public LoadClient connect() {
    return new JedisClient();
  }

  @Override
  public Map<Count, Long> totals() {
    return Map.of(Count.READS_LOCAL, localReads.sum());
  }

  private final class JedisClient extends PipelinedClient {
    private final @Nullable TrackedCopies copies =
        copyBytes == 0 ? null : new TrackedCopies(copyBytes);
    private final List<Link> links =
        servers.stream().map(server -> new Link(() -> sockets.open(server), copies)).toList();
    private boolean batchOpen;

    JedisClient() {
      super(endpoint);
    }

    @Override
    Reply sendRefill(int key, byte[] value) {
      byte[] name = traffic.name(key);
      Link link = links.get(Shards.of(name, links.size()));
      link.sendCommand(Command.SETNX, name, value);
      return link::getUnflushedObject;
    }

    @Override
    Reply send(Query query) {
      if (copies != null && !batchOpen) {
        links.forEach(Link::readInvalidations);
      }
      batchOpen = true;
      var shards = new Shards(query, traffic, links.size());
      int local = 0;
      for (int index = 0; index < query.size(); index++) {
        if (copies != null && copies.answer(query, index, traffic.name(query.key(index)))) {
          local++;
        } else {
          shards.ask(index);
        }
      }
      localReads.add(local);
      for (int shard = 0; shard < links.size(); shard++) {
        byte[][] names = shards.names(shard);
        if (names.length > 0) {
          links.get(shard).sendCommand(Command.MGET, names);
        }
      }
      return () -> receive(query, shards);
    }

    private void receive(Query query, Shards shards) {
      for (int shard = 0; shard < links.size(); shard++) {
        int index = shards.next(shard, -1);
        if (index < 0) {
          continue;
        }
        for (Object reply : (List<?>) links.get(shard).getUnflushedObject()) {
          byte[] value = (byte[]) reply;
          if (value == null) {
            missing(query, index);
          } else {
            query.answer(index, value);
          }
          if (copies != null && (value != null || !endpoint.evicts())) {
            copies.keep(shards.name(index), value);
          }
          index = shards.next(shard, index);
        }
      }
      query.done();
    }

    @Override
    Reply send(Write write) {
      byte[] name = traffic.name(write.key());
      Link link = links.get(Shards.of(name, links.size()));
      if (write.deletes()) {
        link.sendCommand(Command.DEL, name);
      } else {
        link.sendCommand(Command.SET, name, write.newValue());
      }
      return () -> {
        link.getUnflushedObject();
        write.committed();
      };
    }

    @Override
    void flushRequests() {
      batchOpen = false;
      links.forEach(Link::flushRequests);
    }

    @Override
    public void close() {
      links.forEach(Link::close);
    }
  }

  /** Reaches the hooks that Jedis's own pipeline and cache use. */
  private static final class Link extends Connection {
    Link(JedisSocketFactory socket, @Nullable TrackedCopies copies) {
      super(socket, DefaultJedisClientConfig.builder().resp3().timeoutMillis(0).build());
      if (copies != null) {
        addPushConsumer(push -> invalidate(push, copies));
        sendCommand(Command.CLIENT, "TRACKING", "ON");
        getStatusCodeReply();
      }
    }

    private static PushConsumerContext invalidate(PushConsumerContext push, TrackedCopies copies) {
      for (Object name : (List<?>) push.getMessage().getContent().get(1)) {
        copies.drop(ByteBuffer.wrap((byte[]) name));
      }
      push.drop();
      return push;
    }

    void readInvalidations() {
      readPushesWithCheckingBroken();
    }

    void flushRequests() {
      flush();
    }
  }
}
