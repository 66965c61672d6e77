package dev.rangefence.launcher.roles;

import dev.rangefence.net.Identity;
import dev.rangefence.node.About;
import dev.rangefence.node.NodeHost;
import dev.rangefence.node.http.HttpEndpoint;
import dev.rangefence.node.http.HttpEndpoint.Audience;
import dev.rangefence.node.http.Response;
import dev.rangefence.node.security.TlsReloader;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A process's metrics, and the pages that show them and its health. */
final class Monitoring {
  private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

  private final PrometheusMeterRegistry meters =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  Monitoring(Identity node, @Nullable TlsReloader certificates) {
    meters
        .config()
        .commonTags("cluster", node.cluster(), "node", node.name(), "role", node.role().label());
    List.of(
            new JvmMemoryMetrics(),
            new JvmThreadMetrics(),
            new ProcessorMetrics(),
            new FileDescriptorMetrics(),
            new UptimeMetrics())
        .forEach(binder -> binder.bindTo(meters));
    if (certificates != null) {
      Gauge.builder(
              "rangefence.certificate.expiry.seconds", () -> certificates.expiry().getEpochSecond())
          .description("When the certificate in use runs out, since 1970")
          .register(meters);
    }
  }

  MeterRegistry meters() {
    return meters;
  }

  void watchDisk(Path folder) {
    new DiskSpaceMetrics(folder.toFile()).bindTo(meters);
  }

  void serve(HttpEndpoint http, NodeHost host) {
    http.serve(
        "/metrics",
        Audience.LOOPBACK_OR_LOGIN,
        () -> new Response(200, PROMETHEUS_TEXT, meters.scrape()));
    http.serve("/health", Audience.ANYONE, () -> health(host.about()));
    http.serve("/health/live", Audience.ANYONE, () -> Response.text(200, "alive\n"));
  }

  private static Response health(About.Answer node) {
    StringBuilder text =
        new StringBuilder(node.state().name().toLowerCase(Locale.ROOT)).append('\n');
    node.problems().forEach(problem -> text.append(problem).append('\n'));
    return Response.text(node.state() == About.State.UP ? 200 : 503, text.toString());
  }
}
