package dev.rangefence.acceptance.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.rangefence.core.Address;
import dev.rangefence.testkit.Installed;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.sync.RedisCommands;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.ArrayOutput;
import io.lettuce.core.protocol.CommandArgs;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

/** A Redis client as people get it, on its default settings. */
enum StockClient {
  JEDIS {
    @Override
    Connection connect(Address gateway) {
      Jedis jedis = new Jedis(gateway.host(), gateway.port());
      return new Connection(
          jedis::close,
          words -> {
            String[] arguments = words.stream().skip(1).toArray(String[]::new);
            try {
              return "+"
                  + flatten(jedis.sendCommand(() -> words.getFirst().getBytes(UTF_8), arguments));
            } catch (JedisDataException error) {
              return "-" + error.getMessage();
            }
          });
    }
  },

  LETTUCE {
    @Override
    Connection connect(Address gateway) {
      RedisClient client = RedisClient.create(RedisURI.create(gateway.host(), gateway.port()));
      RedisCommands<String, String> commands = client.connect().sync();
      return new Connection(
          client::close,
          words -> {
            try {
              return "+" + flatten(dispatch(commands, words));
            } catch (RedisCommandExecutionException error) {
              return "-" + error.getMessage();
            }
          });
    }
  },

  IOREDIS {
    @Override
    Optional<String> whyMissing() {
      return Installed.onPath("node").isPresent()
              && Files.isDirectory(IOREDIS_FOLDER.resolve("node_modules"))
          ? Optional.empty()
          : Optional.of("it needs Node.js, and 'npm install' in acceptance/" + IOREDIS_FOLDER);
    }

    @Override
    Connection connect(Address gateway) throws IOException {
      Process node =
          new ProcessBuilder(
                  "node", IOREDIS_FOLDER.resolve("relay.js").toString(), "" + gateway.port())
              .redirectError(Redirect.INHERIT)
              .start();
      Writer commands = node.outputWriter(UTF_8);
      BufferedReader replies = node.inputReader(UTF_8);
      return new Connection(
          node::destroy,
          words -> {
            commands.append(String.join(" ", words)).append('\n').flush();
            return Objects.requireNonNull(replies.readLine(), "ioredis lost its connection");
          });
    }
  },

  COMMAND_LINE {
    @Override
    Optional<String> whyMissing() {
      return commandLine().isPresent()
          ? Optional.empty()
          : Optional.of("neither redis-cli nor valkey-cli is on the PATH");
    }

    @Override
    Connection connect(Address gateway) {
      return new Connection(
          () -> {},
          words -> {
            List<String> command =
                new ArrayList<>(
                    List.of(commandLine().orElseThrow(), "-e", "-p", "" + gateway.port()));
            command.addAll(words);
            Process cli = new ProcessBuilder(command).redirectErrorStream(true).start();
            try (BufferedReader output = cli.inputReader(UTF_8)) {
              String reply = output.lines().collect(joining(" "));
              return (cli.waitFor() == 0 ? "+" : "-") + reply;
            }
          });
    }
  };

  private static final Path IOREDIS_FOLDER = Path.of("src/test/ioredis");

  interface Exchange {
    String call(List<String> words) throws IOException, InterruptedException;
  }

  record Connection(Runnable closer, Exchange exchange) implements AutoCloseable {
    /** Gives "+" and the reply's words, or "-" and the error. A timeout or a lost link throws. */
    String call(String command) throws IOException, InterruptedException {
      return exchange.call(List.of(command.split(" ", -1)));
    }

    String lastWordOf(String command) throws IOException, InterruptedException {
      String reply = call(command);
      return reply.substring(reply.lastIndexOf(' ') + 1);
    }

    @Override
    public void close() {
      closer.run();
    }
  }

  abstract Connection connect(Address gateway) throws IOException;

  Optional<String> whyMissing() {
    return Optional.empty();
  }

  void assumeInstalled() {
    whyMissing().ifPresent(why -> Installed.require(false, this + ", but " + why));
  }

  /** How Lettuce sends a command for which it has no method. */
  static List<Object> dispatch(RedisCommands<String, String> redis, List<String> words) {
    CommandArgs<String, String> arguments = new CommandArgs<>(StringCodec.UTF8);
    words.stream().skip(1).forEach(arguments::add);
    return redis.dispatch(
        () -> words.getFirst().getBytes(UTF_8), new ArrayOutput<>(StringCodec.UTF8), arguments);
  }

  private static String flatten(Object reply) {
    return switch (reply) {
      case null -> "";
      case byte[] bytes -> new String(bytes, UTF_8);
      case List<?> items -> items.stream().map(StockClient::flatten).collect(joining(" "));
      default -> reply.toString();
    };
  }

  private static Optional<String> commandLine() {
    return Installed.onPath("redis-cli")
        .or(() -> Installed.onPath("valkey-cli"))
        .map(Path::toString);
  }
}
