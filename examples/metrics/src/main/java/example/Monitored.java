package example;

import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;

/** Makes calls that end in several ways, and prints what Prometheus would scrape. */
public final class Monitored {
  private Monitored() {}

  public static void main(String[] args) {
    if (args.length != 1) {
      System.err.println(
          "usage: Monitored HOST:PORT[,...]  (cache servers, from 'rangefence status')");
      System.exit(2);
    }
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    try (RangefenceClient client =
        ClientMetrics.monitor(RangefenceClient.builder(args[0]).build(), registry)) {
      Key key = Key.of("example:monitored");
      client.write(key, Bytes.utf8("committed"), Condition.always()).join();
      client.write(key, Bytes.utf8("a conflict"), Condition.ifAbsent()).join();
      client.write(key, Bytes.wrap(new byte[17 << 20]), Condition.always()).join();
      for (int i = 0; i < 100; i++) {
        client.get(key);
      }
      System.out.print(registry.scrape());
    }
  }
}
