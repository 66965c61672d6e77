package dev.rangefence.bench.driver;

import dev.rangefence.bench.load.Driver;
import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.core.Address;
import io.lettuce.core.KeyValue;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisFuture;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.codec.ByteArrayCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The Redis protocol through Lettuce, asynchronously, with one flush for each batch. */
final class LettuceDriver implements Driver {
  private final RedisClient client = RedisClient.create();
  private final List<Address> servers;
  private final Traffic traffic;

  LettuceDriver(List<Address> servers, Traffic traffic) {
    this.servers = servers;
    this.traffic = traffic;
  }

  @Override
  public LoadClient connect() {
    return new LettuceSession(servers.stream().map(this::open).toList());
  }

  private StatefulRedisConnection<byte[], byte[]> open(Address server) {
    var link =
        client.connect(ByteArrayCodec.INSTANCE, RedisURI.create(server.host(), server.port()));
    link.setAutoFlushCommands(false);
    return link;
  }

  @Override
  public void close() {
    client.close();
  }

  private final class LettuceSession implements LoadClient {
    private final List<StatefulRedisConnection<byte[], byte[]>> links;

    LettuceSession(List<StatefulRedisConnection<byte[], byte[]>> links) {
      this.links = links;
    }

    @Override
    public void read(Query query) {
      var shards = new Shards(query, traffic, links.size());
      for (int index = 0; index < query.size(); index++) {
        shards.ask(index);
      }
      var parts = new ArrayList<CompletableFuture<?>>();
      for (int shard = 0; shard < links.size(); shard++) {
        int asked = shard;
        byte[][] names = shards.names(shard);
        if (names.length > 0) {
          parts.add(
              links
                  .get(shard)
                  .async()
                  .mget(names)
                  .thenAccept(values -> receive(query, shards, asked, values))
                  .toCompletableFuture());
        }
      }
      var _ =
          CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
              .whenComplete((_, failure) -> {
                if (failure == null) {
                  query.done();
                } else {
                  query.fail(failure);
                }
              });
    }

    private void receive(
        Query query, Shards shards, int shard, List<KeyValue<byte[], byte[]>> values) {
      synchronized (query) {
        int index = -1;
        for (KeyValue<byte[], byte[]> value : values) {
          index = shards.next(shard, index);
          query.answer(index, value.getValueOrElse(null));
        }
      }
    }

    @Override
    public void write(Write write) {
      byte[] name = traffic.name(write.key());
      var commands = links.get(Shards.of(name, links.size())).async();
      RedisFuture<?> reply =
          write.deletes() ? commands.del(name) : commands.set(name, write.newValue());
      reply.whenComplete((_, failure) -> {
        if (failure == null) {
          write.committed();
        } else {
          write.unknown(failure);
        }
      });
    }

    @Override
    public void flush() {
      links.forEach(StatefulRedisConnection::flushCommands);
    }

    @Override
    public void close() {
      links.forEach(StatefulRedisConnection::close);
    }
  }
}
