package example;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.rangefence.client.Location;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Address;
import dev.rangefence.core.Key;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;

/**
 * Stands before the copies of {@code PermissionService}, and passes each request to the one that
 * owns its user. It is no cache server itself, and needs only the plain client.
 */
public final class FrontEnd {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final RangefenceClient cluster;
  private final List<Address> services;
  private final HttpClient http = HttpClient.newHttpClient();

  private FrontEnd(RangefenceClient cluster, List<Address> services) {
    this.cluster = cluster;
    this.services = services;
  }

  public static void main(String[] args) throws IOException {
    if (args.length != 2 || !args[0].matches("\\d{1,5}")) {
      System.err.println("usage: FrontEnd HTTP_PORT SERVICE_HOST:PORT[,...]");
      System.exit(2);
    }
    int port = Integer.parseInt(args[0]);
    List<Address> services = Address.parseList(args[1]);
    // Each service is a cache server too, on the port after its own.
    List<Address> caches =
        services.stream().map(service -> new Address(service.host(), service.port() + 1)).toList();
    RangefenceClient cluster = RangefenceClient.builder(caches).name("front-end").build();
    cluster.ready().join();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.createContext("/", new FrontEnd(cluster, services)::handle);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
    System.out.println("Serving http://127.0.0.1:" + port + "/USER/DOCUMENT");
  }

  /** The owner first. Any other service gives a fresh answer too, only more slowly. */
  private List<Address> candidates(String user) {
    List<Address> order = new ArrayList<>(services);
    Collections.shuffle(order);
    cluster
        .locate(Key.of("{" + user + "}"))
        .map(Location::address)
        .map(cache -> order.indexOf(new Address(cache.host(), cache.port() - 1)))
        .filter(index -> index > 0)
        .ifPresent(index -> Collections.swap(order, 0, index));
    return order;
  }

  private void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      if (!path.matches("/\\w{1,64}/\\w{1,64}")) {
        reply(exchange, 404, "expected /USER/DOCUMENT\n");
        return;
      }
      for (Address service : candidates(path.substring(1, path.lastIndexOf('/')))) {
        if (passOn(exchange, service, path)) {
          return;
        }
      }
      reply(exchange, 503, "no service answers\n");
    }
  }

  /** Returns false if another service should be tried. */
  private boolean passOn(HttpExchange exchange, Address service, String path) throws IOException {
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(URI.create("http://" + service + path + "?routed"))
            .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.noBody())
            .timeout(TIMEOUT);
    Optional.ofNullable(exchange.getRequestHeaders().getFirst("If-Match"))
        .ifPresent(seen -> builder.header("If-Match", seen));
    HttpRequest request = builder.build();
    HttpResponse<String> answer;
    try {
      answer = http.send(request, HttpResponse.BodyHandlers.ofString());
    } catch (IOException e) {
      // A write that may have arrived is not sent again: the second could undo a later one.
      if (e instanceof ConnectException || request.method().equals("GET")) {
        return false;
      }
      reply(exchange, 504, "it may or may not have changed\n");
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    }
    answer
        .headers()
        .firstValue("ETag")
        .ifPresent(tag -> exchange.getResponseHeaders().set("ETag", tag));
    exchange.getResponseHeaders().set("Served-By", service.toString());
    reply(exchange, answer.statusCode(), answer.body());
    return true;
  }

  private static void reply(HttpExchange exchange, int status, String text) throws IOException {
    byte[] body = text.getBytes(UTF_8);
    exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
    // An HTTP cache would go on saying "allowed" after a revocation.
    exchange.getResponseHeaders().set("Cache-Control", "no-store");
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}
