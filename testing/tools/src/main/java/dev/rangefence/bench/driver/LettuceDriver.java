package dev.rangefence.bench.driver;

import dev.rangefence.bench.load.Count;
import dev.rangefence.bench.load.Driver;
import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.core.Address;
import dev.rangefence.node.security.TlsFolder;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.KeyValue;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisFuture;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SslOptions;
import io.lettuce.core.SslVerifyMode;
import io.lettuce.core.TrackingArgs;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.api.async.RedisAsyncCommands;
import io.lettuce.core.codec.ByteArrayCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The Redis protocol through Lettuce, asynchronously, with one flush for each batch. Given room for
 * copies, it uses Valkey's client-side caching.
 */
final class LettuceDriver implements Driver {
  private final RedisClient client = RedisClient.create();
  private final Endpoint endpoint;
  private final Traffic traffic;
  private final long copyBytes;
  private final LongAdder localReads = new LongAdder();

  LettuceDriver(Endpoint endpoint, Traffic traffic, long copyBytes) {
    this.endpoint = endpoint;
    this.traffic = traffic;
    this.copyBytes = copyBytes;
    if (endpoint.credentials() != null) {
      SslOptions tls =
          SslOptions.builder()
              .trustManager(new TlsFolder(endpoint.credentials()).authority().toFile())
              .cipherSuites(PeerSockets.CIPHER)
              .build();
      client.setOptions(ClientOptions.builder().sslOptions(tls).build());
    }
  }

  @Override
  public LoadClient connect() {
    TrackedCopies copies = copyBytes == 0 ? null : new TrackedCopies(copyBytes);
    return new LettuceSession(
        endpoint.servers().stream().map(server -> open(server, copies)).toList(), copies);
  }

  private StatefulRedisConnection<byte[], byte[]> open(
      Address server, @Nullable TrackedCopies copies) {
    RedisURI uri = RedisURI.create(server.host(), server.port());
    uri.setSsl(endpoint.credentials() != null);
    uri.setVerifyPeer(SslVerifyMode.CA);
    var link = client.connect(ByteArrayCodec.INSTANCE, uri);
    if (copies != null) {
      link.addListener(push -> {
        for (Object name : (List<?>) push.getContent().get(1)) {
          copies.drop((ByteBuffer) name);
        }
      });
      link.sync().clientTracking(TrackingArgs.Builder.enabled());
    }
    link.setAutoFlushCommands(false);
    return link;
  }

  @Override
  public Map<Count, Long> totals() {
    return Map.of(Count.READS_LOCAL, localReads.sum());
  }

  @Override
  public void close() {
    client.close();
  }

  private final class LettuceSession implements LoadClient {
    private final List<StatefulRedisConnection<byte[], byte[]>> links;
    private final @Nullable TrackedCopies copies;

    /** The links that have commands to flush. With a hundred servers, most have none. */
    private final BitSet used = new BitSet();

    LettuceSession(
        List<StatefulRedisConnection<byte[], byte[]>> links, @Nullable TrackedCopies copies) {
      this.links = links;
      this.copies = copies;
    }

    private RedisAsyncCommands<byte[], byte[]> use(int shard) {
      used.set(shard);
      return links.get(shard).async();
    }

    @Override
    public void read(Query query) {
      var shards = new Shards(query, traffic, links.size());
      for (int index = 0; index < query.size(); index++) {
        if (copies != null && copies.answer(query, index, traffic.name(query.key(index)))) {
          localReads.increment();
        } else {
          shards.ask(index);
        }
      }
      var parts = new ArrayList<CompletableFuture<?>>();
      for (int shard = 0; shard < links.size(); shard++) {
        int asked = shard;
        byte[][] names = shards.names(shard);
        if (names.length > 0) {
          parts.add(
              use(shard)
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
          if (copies != null) {
            copies.keep(shards.name(index), value.getValueOrElse(null));
          }
        }
      }
    }

    @Override
    public void write(Write write) {
      byte[] name = traffic.name(write.key());
      var commands = use(Shards.of(name, links.size()));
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
      used.stream().forEach(shard -> links.get(shard).flushCommands());
      used.clear();
    }

    @Override
    public void close() {
      links.forEach(StatefulRedisConnection::close);
    }
  }
}
