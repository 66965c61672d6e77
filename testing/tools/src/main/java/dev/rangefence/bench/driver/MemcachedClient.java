package dev.rangefence.bench.driver;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.core.Address;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.util.RedisInputStream;

/**
 * memcached's text protocol, with one pipelined multi-get for each query.
 *
 * <p>The Java libraries for memcached all hand each request to an I/O thread. This does the least
 * that a client can, as Jedis does for Valkey, so that memcached is not judged by its libraries.
 */
final class MemcachedClient extends PipelinedClient {
  private static final int BUFFER_BYTES = 128 << 10;
  private static final byte[] GET = ascii("get");
  private static final byte[] LINE_END = ascii("\r\n");
  private static final byte[] END = ascii("END");
  private static final int NAME_AT = "VALUE ".length();
  private static final int FLAGS_BYTES = " 0 ".length();

  private static final int MAX_NAME_BYTES = 250;

  private record Link(Socket socket, OutputStream out, RedisInputStream in) {}

  private final Traffic traffic;
  private final boolean namesFit;
  private final List<Link> links = new ArrayList<>();

  /** {@code namesFit} is what {@link #takesNamesOf} says, which is worth asking only once. */
  MemcachedClient(Endpoint endpoint, PeerSockets sockets, Traffic traffic, boolean namesFit)
      throws IOException {
    super(endpoint);
    this.traffic = traffic;
    this.namesFit = namesFit;
    for (Address server : endpoint.servers()) {
      Socket socket = sockets.open(server);
      links.add(
          new Link(
              socket,
              new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES),
              new RedisInputStream(socket.getInputStream(), BUFFER_BYTES)));
    }
  }

  static boolean takesNamesOf(Traffic traffic) {
    return IntStream.range(0, traffic.keys()).allMatch(key -> fits(traffic.name(key)));
  }

  private static boolean fits(byte[] name) {
    return name.length <= MAX_NAME_BYTES
        && IntStream.range(0, name.length).allMatch(i -> (name[i] & 0xff) > ' ' && name[i] != 0x7f);
  }

  /** A name that is too long or holds a space goes by its digest, as applications send it. */
  static byte[] legal(byte[] name, boolean namesFit) {
    return namesFit || fits(name) ? name : ascii(UUID.nameUUIDFromBytes(name).toString());
  }

  @Override
  Reply send(Query query) throws IOException {
    var shards = new Shards(query, traffic, links.size());
    for (int index = 0; index < query.size(); index++) {
      shards.ask(index);
    }
    for (int shard = 0; shard < links.size(); shard++) {
      int index = shards.next(shard, -1);
      if (index >= 0) {
        OutputStream out = links.get(shard).out;
        out.write(GET);
        for (; index >= 0; index = shards.next(shard, index)) {
          out.write(' ');
          out.write(legal(shards.name(index), namesFit));
        }
        out.write(LINE_END);
      }
    }
    return () -> {
      for (int shard = 0; shard < links.size(); shard++) {
        if (shards.next(shard, -1) >= 0) {
          receive(query, shards, shard);
        }
      }
      query.done();
    };
  }

  /** Values come in the order asked, each after "VALUE name 0 size"; misses are left out. */
  private void receive(Query query, Shards shards, int shard) throws IOException {
    RedisInputStream in = links.get(shard).in;
    byte[] line = in.readLineBytes();
    for (int index = shards.next(shard, -1); index >= 0; index = shards.next(shard, index)) {
      byte[] name = legal(shards.name(index), namesFit);
      int nameEnd = NAME_AT + name.length;
      if (line.length > nameEnd
          && line[nameEnd] == ' '
          && Arrays.equals(line, NAME_AT, nameEnd, name, 0, name.length)) {
        int size = 0;
        for (int i = nameEnd + FLAGS_BYTES; i < line.length; i++) {
          size = size * 10 + line[i] - '0';
        }
        byte[] value = new byte[size];
        in.readNBytes(value, 0, size);
        query.answer(index, value);
        in.readByte();
        in.readByte();
        line = in.readLineBytes();
      } else {
        missing(query, index);
      }
    }
    if (!Arrays.equals(line, END)) {
      throw new IOException("memcached answered " + new String(line, US_ASCII));
    }
  }

  @Override
  Reply send(Write write) throws IOException {
    RedisInputStream in =
        write.deletes()
            ? send("delete ", write.key(), null)
            : send("set ", write.key(), write.newValue());
    return () -> {
      String reply = in.readLine();
      switch (reply) {
        case "STORED", "DELETED", "NOT_FOUND" -> write.committed();
        default -> write.unknown(reply);
      }
    };
  }

  /** Returns where the reply will come. */
  private RedisInputStream send(String command, int key, byte @Nullable [] value)
      throws IOException {
    byte[] name = traffic.name(key);
    Link link = links.get(Shards.of(name, links.size()));
    link.out.write(ascii(command));
    link.out.write(legal(name, namesFit));
    if (value != null) {
      link.out.write(ascii(" 0 0 " + value.length + "\r\n"));
      link.out.write(value);
    }
    link.out.write(LINE_END);
    if (link.socket instanceof SSLSocket) {
      link.out.flush(); // memcached 1.6.18 never reads what follows a value in the same TLS record.
    }
    return link.in;
  }

  @Override
  Reply sendRefill(int key, byte[] value) throws IOException {
    return send("add ", key, value)::readLine;
  }

  @Override
  void flushRequests() throws IOException {
    for (Link link : links) {
      link.out.flush();
    }
  }

  @Override
  public void close() {
    links.forEach(link -> IOUtils.closeQuietly(link.socket));
  }

  private static byte[] ascii(String text) {
    return text.getBytes(US_ASCII);
  }
}
