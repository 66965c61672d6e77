package dev.rangefence.acceptance;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Versioned;
import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.JavaCommand;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.link.Role;
import dev.rangefence.core.time.Loop;
import dev.rangefence.linked.Health;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.linked.Values;
import dev.rangefence.net.Loops;
import dev.rangefence.node.PortClaim;
import dev.rangefence.node.StartupException;
import dev.rangefence.protocol.CacheStats.Count;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
final class LinkedDrainIT {
  @Test
  void aDrainsCallbackRunsOnNoThreadThatCloseWaitsFor() {
    ClusterSpec one = ClusterSpec.defaults().withCount(Role.GATEWAY, 0);
    for (Role role : List.of(Role.CONTROLLER, Role.STORAGE, Role.CACHE)) {
      one = one.withCount(role, 1);
    }
    try (LocalCluster cluster = LocalCluster.temporary(one);
        PortClaim ports = PortClaim.any(2);
        LinkedCache app = LinkedCache.builder("app", "127.0.0.1:" + ports.port(0)).join(cluster.addresses(Role.CACHE).getFirst().toString())) {
      assertThat(Waiting.until(Duration.ofSeconds(60), () -> app.health().state() == Health.State.UP)).isTrue();

      Thread closer = app.drain().thenApply(_ -> {
        app.close();
        return Thread.currentThread();
      }).join();

      assertThat(closer.getName()).isIn("rangefence-drained", Thread.currentThread().getName());
    }
  }
}
