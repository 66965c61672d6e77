package dev.rangefence.gateway;

import dev.rangefence.client.ClientStats;
import dev.rangefence.client.RangefenceClient;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;

/** The gateway's metrics. */
final class GatewayMeters {
  private final MeterRegistry registry;
  private final List<RangefenceClient> clients;
  private final LongAdder commands = new LongAdder();

  GatewayMeters(
      MeterRegistry registry,
      List<RangefenceClient> clients,
      Collection<?> connections,
      MemoryPool memory) {
    this.registry = registry;
    this.clients = clients;
    FunctionCounter.builder("rangefence.gateway.commands", commands, LongAdder::sum)
        .description("Redis commands received")
        .register(registry);
    Gauge.builder("rangefence.gateway.connections", connections::size)
        .description("Open Redis connections")
        .register(registry);
    Gauge.builder("rangefence.gateway.copy.bytes", () -> total(ClientStats::copyBytes))
        .description("Memory that copies take")
        .register(registry);
    Gauge.builder("rangefence.gateway.held.bytes", memory::usedBytes)
        .description("Memory that commands, transactions and unsent replies take")
        .register(registry);
    countReads("local", ClientStats::local);
    countReads("revalidated", ClientStats::revalidated);
    countReads("whole", ClientStats::sentWhole);
  }

  private void countReads(String how, ToLongFunction<ClientStats> count) {
    FunctionCounter.builder("rangefence.gateway.reads", this, meters -> meters.total(count))
        .description("Keys read, by where the value came from")
        .tag("answer", how)
        .register(registry);
  }

  long total(ToLongFunction<ClientStats> count) {
    return clients.stream().map(RangefenceClient::stats).mapToLong(count).sum();
  }

  long commands() {
    return commands.sum();
  }

  void countCommand() {
    commands.increment();
  }

  void countError(Resp.Problem error) {
    Counter.builder("rangefence.gateway.errors")
        .description("Error replies, by their first word")
        .tag("code", error.code())
        .register(registry)
        .increment();
  }
}
