package example;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.rangefence.client.Condition;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.linked.Owner;
import dev.rangefence.linked.Values;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Says whether a user may open a document. Run several copies: each owns some of the users, answers
 * for those from its own memory, and redirects questions about the others to their owner.
 */
public final class PermissionService {
  private static final String NAME_PREFIX = "permissions-";
  private static final Pattern PATH = Pattern.compile("/(\\w{1,64})/(\\w{1,64})");

  private static final Pattern ETAG = Pattern.compile("\"(?!0{16})([0-9a-f]{16})\"");

  /** The document that stands for all of a user's, for administrators. */
  private static final String EVERYTHING = "all";

  private static final byte ALLOW = 'y';
  private static final int PATIENCE_SECONDS = 15;

  private final LinkedCache cache;

  private PermissionService(LinkedCache cache) {
    this.cache = cache;
  }

  public static void main(String[] args) throws IOException {
    if (args.length != 2 || !args[0].matches("\\d{1,5}")) {
      System.err.println("usage: PermissionService HTTP_PORT CLUSTER_HOST:PORT");
      System.exit(2);
    }
    // The cache takes the port after the HTTP port, which is how peers work out one from the other.
    int port = Integer.parseInt(args[0]);
    HttpServer http =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    LinkedCache cache =
        LinkedCache.builder(NAME_PREFIX + port, "127.0.0.1:" + (port + 1))
            .memoryBytes(256 << 20)
            .join(args[1]);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(http, cache)));
    http.createContext("/", new PermissionService(cache)::handle);
    http.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    http.start();
    System.out.println("Serving http://127.0.0.1:" + port + "/USER/DOCUMENT");
  }

  /** The cache outlasts the requests, or they would fail. */
  private static void stop(HttpServer http, LinkedCache cache) {
    http.stop(PATIENCE_SECONDS);
    cache.close();
  }

  /** The braces make a tag, which gives all of a user's keys one owner. */
  private static Key keyOf(String user, String document) {
    return Key.of("acl:{" + user + "}:" + document);
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      Matcher path = PATH.matcher(exchange.getRequestURI().getPath());
      if (!path.matches()) {
        reply(exchange, 404, "expected /USER/DOCUMENT");
        return;
      }
      Key key = keyOf(path.group(1), path.group(2));
      switch (exchange.getRequestMethod()) {
        case "GET" -> check(exchange, key, keyOf(path.group(1), EVERYTHING));
        case "PUT" -> grant(exchange, key);
        case "DELETE" -> write(exchange, key, Bytes.utf8("n"), Condition.always());
        default -> reply(exchange, 405, "use GET, PUT or DELETE");
      }
    }
  }

  private void check(HttpExchange exchange, Key document, Key everything) throws IOException {
    // Redirect only once: two peers can disagree for a moment, and either gives a fresh answer.
    Optional<Owner> peer =
        cache
            .ownerOf(document)
            .filter(owner -> !owner.isSelf() && owner.name().startsWith(NAME_PREFIX));
    if (peer.isPresent() && exchange.getRequestURI().getQuery() == null) {
      String target = peer.get().address().host() + ":" + (peer.get().address().port() - 1);
      exchange
          .getResponseHeaders()
          .set("Location", "http://" + target + exchange.getRequestURI() + "?routed");
      reply(exchange, 307, "ask " + peer.get().name());
      return;
    }
    try {
      boolean allowed =
          cache.read(
              List.of(document, everything),
              values -> {
                exchange.getResponseHeaders().set("ETag", etag(values.version(0)));
                return allows(values, 0) || allows(values, 1);
              });
      reply(exchange, allowed ? 200 : 403, allowed ? "allowed" : "denied");
    } catch (ReadException e) {
      reply(exchange, 503, "no fresh answer: " + e.getMessage());
    }
  }

  private static boolean allows(Values values, int index) {
    return values.found(index) && values.value(index).get(JAVA_BYTE, 0) == ALLOW;
  }

  /**
   * A grant names the version that its sender saw, or none if the record is new. A revocation
   * leaves a record, so a grant that is delayed cannot undo one. Reading the version here would not
   * do: a delayed grant would read the revocation's own.
   */
  private void grant(HttpExchange exchange, Key key) throws IOException {
    String seen = exchange.getRequestHeaders().getFirst("If-Match");
    Matcher tag = ETAG.matcher(String.valueOf(seen));
    Bytes allow = Bytes.copyOf(new byte[] {ALLOW});
    if (seen == null) {
      write(exchange, key, allow, Condition.ifAbsent());
    } else if (tag.matches()) {
      Version version = Version.decode(Long.parseUnsignedLong(tag.group(1), 16));
      write(exchange, key, allow, Condition.ifVersion(version));
    } else {
      reply(exchange, 400, "If-Match must be the ETag of a GET");
    }
  }

  private static String etag(Version version) {
    return "\"%016x\"".formatted(version.encode());
  }

  private void write(HttpExchange exchange, Key key, Bytes value, Condition condition)
      throws IOException {
    switch (cache.write(key, value, condition).join()) {
      case WriteOutcome.Committed _ -> reply(exchange, 200, "done");
      case WriteOutcome.Conflict _ ->
          reply(exchange, 412, "it has changed: GET it, and send its ETag as If-Match");
      case WriteOutcome.Refused _ -> reply(exchange, 503, "not changed");
      case WriteOutcome.Unknown _ -> reply(exchange, 504, "it may or may not have changed");
    }
  }

  private static void reply(HttpExchange exchange, int status, String text) throws IOException {
    byte[] body = (text + "\n").getBytes(UTF_8);
    exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
    // An HTTP cache would go on saying "allowed" after a revocation.
    exchange.getResponseHeaders().set("Cache-Control", "no-store");
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}
