package dev.rangefence.launcher.page;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.rangefence.node.Host;
import dev.rangefence.node.http.HttpEndpoint;
import dev.rangefence.node.http.HttpEndpoint.Audience;
import dev.rangefence.node.http.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** Serves the page and its data. The cluster is asked only while somebody looks, once for all. */
public final class StatusPage {
  private static final long FRESH_NANOS = Duration.ofMillis(800).toNanos();

  private final Host host;
  private @Nullable StatusGatherer survey;
  private @Nullable CompletableFuture<Response> latest;
  private long askedNanos;

  private StatusPage(Host host) {
    this.host = host;
  }

  public static void serve(HttpEndpoint http, Host host) {
    http.serve("/", Audience.LOGIN, () -> file("status.html", "text/html"));
    http.serve("/status.css", Audience.LOGIN, () -> file("status.css", "text/css"));
    http.serve("/status.js", Audience.LOGIN, () -> file("status.js", "text/javascript"));
    http.serveLater("/status.json", Audience.LOGIN, new StatusPage(host)::data);
  }

  private static Response file(String name, String type) {
    try {
      String text = IOUtils.resourceToString("/dev/rangefence/launcher/page/" + name, UTF_8);
      return new Response(200, type + "; charset=utf-8", text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs on the endpoint's one thread. */
  private CompletableFuture<Response> data() {
    if (survey == null) {
      survey = new StatusGatherer(host);
    }
    if (latest == null || (latest.isDone() && System.nanoTime() - askedNanos > FRESH_NANOS)) {
      askedNanos = System.nanoTime();
      latest =
          survey.take().thenApply(view -> new Response(200, "application/json", Json.of(view)));
    }
    return latest;
  }

  /** Apart, so that a controller that nobody looks at never loads the JSON library. */
  private static final class Json {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    static String of(Object value) {
      return MAPPER.valueToTree(value).toString();
    }
  }
}
