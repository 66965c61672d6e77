package dev.rangefence.bench.driver;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import dev.rangefence.bench.workload.KeyNames;
import dev.rangefence.core.Address;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.Arrays;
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

  /** Keys go by number, since a trace's own names may be too long or hold spaces. */
  private final KeyNames names;

  private final Socket socket;
  private final OutputStream out;
  private final RedisInputStream in;

  MemcachedClient(Address server, KeyNames names) throws IOException {
    this.names = names;
    socket = new Socket(server.host(), server.port());
    socket.setTcpNoDelay(true);
    out = new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES);
    in = new RedisInputStream(socket.getInputStream(), BUFFER_BYTES);
  }

  @Override
  Reply send(Query query) throws IOException {
    byte[][] asked = new byte[query.size()][];
    out.write(GET);
    for (int index = 0; index < asked.length; index++) {
      asked[index] = names.of(query.key(index));
      out.write(' ');
      out.write(asked[index]);
    }
    out.write(LINE_END);
    return () -> receive(query, asked);
  }

  /** Values come in the order asked, each after "VALUE name 0 size"; misses are left out. */
  private void receive(Query query, byte[][] asked) throws IOException {
    byte[] line = in.readLineBytes();
    for (int index = 0; index < asked.length; index++) {
      byte[] name = asked[index];
      int nameEnd = NAME_AT + name.length;
      if (line.length > nameEnd && Arrays.equals(line, NAME_AT, nameEnd, name, 0, name.length)) {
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
        query.missing(index);
      }
    }
    if (!Arrays.equals(line, END)) {
      throw new IOException("memcached answered " + new String(line, US_ASCII));
    }
    query.done();
  }

  @Override
  Reply send(Write write) throws IOException {
    out.write(ascii(write.deletes() ? "delete " : "set "));
    out.write(names.of(write.key()));
    if (!write.deletes()) {
      byte[] value = write.newValue();
      out.write(ascii(" 0 0 " + value.length + "\r\n"));
      out.write(value);
    }
    out.write(LINE_END);
    return () -> {
      String reply = in.readLine();
      switch (reply) {
        case "STORED", "DELETED", "NOT_FOUND" -> write.committed();
        default -> write.unknown(reply);
      }
    };
  }

  @Override
  void flushRequests() throws IOException {
    out.flush();
  }

  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] ascii(String text) {
    return text.getBytes(US_ASCII);
  }
}
