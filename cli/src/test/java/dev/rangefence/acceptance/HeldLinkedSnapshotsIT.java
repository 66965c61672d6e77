package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Copies;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.Waiting;
import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.faults.Route;
import dev.rangefence.faults.Rule;
import dev.rangefence.linked.LinkedCache;
import dev.rangefence.node.ReservedPorts;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/**
 * The story of {@link SnapshotsIT} for a linked cache, in held orders. Ada's key is in this process
 * and the secret's is not. While one of the two takes the other's place, either the question about
 * the secret or its answer stays in the network.
 */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class HeldLinkedSnapshotsIT {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final List<Boolean> TORN = List.of(true, true);

  /** Each run has keys and a value of its own, so that no late message passes for one of its. */
  private record Story(Key ada, Key secret, Bytes value) {
    Story(int number) {
      this(
          Key.of(SnapshotsIT.ADA.toUtf8() + number),
          Key.of(SnapshotsIT.SECRET.toUtf8() + number),
          Bytes.utf8("the value of story " + number));
    }

    List<Key> both() {
      return List.of(ada, secret);
    }
  }

  @AutoClose private final LocalCluster cluster = LocalCluster.temporary(SnapshotsIT.SPEC);
  @AutoClose private final ReservedPorts ports = ReservedPorts.any(2);

  @AutoClose
  private final RangefenceClient writer =
      cluster.clientBuilder().name("writer").writeTimeout(Duration.ofMinutes(1)).build();

  private final LinkedCache app = join();
  private int stories;

  /** It is the secret's backup, so it too is behind the proxy. */
  private LinkedCache join() {
    Address listen = Address.loopback(ports.port(0));
    Address known = Address.loopback(ports.port(1));
    cluster.faults().route(Route.to("app", Role.CACHE, known, listen));
    return LinkedCache.builder("app", listen.toString())
        .advertise(known.toString())
        .client(options -> options.copies(Copies.NONE).readTimeout(Duration.ofMinutes(1)))
        .join(cluster.addresses(Role.CACHE).getFirst().toString());
  }

  @BeforeAll
  void separateTheKeys() {
    cluster.admin().setSharder(false).join();
    SnapshotsIT.give(cluster, SnapshotsIT.SECRET, "cache-1");
    SnapshotsIT.give(cluster, SnapshotsIT.ADA, "app");
  }

  @AfterAll
  void leaveBeforeTheClusterStops() {
    app.close();
  }

  @Test
  void twoGetsAreTorn() throws Exception {
    Function<List<Key>, List<Boolean>> twoGets =
        keys -> SnapshotsIT.found(keys.stream().map(app::get).toList());

    assertThat(withTheQuestionHeld(twoGets)).isEqualTo(TORN);
  }

  @Test
  void getAllIsNotTorn() throws Exception {
    assertWhole(keys -> SnapshotsIT.found(app.getAll(keys)));
  }

  @Test
  void aLentReadIsNotTorn() throws Exception {
    assertWhole(keys -> app.read(keys, values -> List.of(values.found(0), values.found(1))));
  }

  private void assertWhole(Function<List<Key>, List<Boolean>> read) throws Exception {
    assertThat(withTheQuestionHeld(read)).as("a held question").hasSize(2).isNotEqualTo(TORN);
    assertThat(withTheAnswerHeld(read)).as("a held answer").hasSize(2).isNotEqualTo(TORN);
  }

  /** Ada leaves, and the secret is shared. */
  private List<Boolean> withTheQuestionHeld(Function<List<Key>, List<Boolean>> read)
      throws Exception {
    Story story = new Story(++stories);
    writer.put(story.ada(), story.value());
    cluster.faults().addAt(Bytes.utf8(story.secret().toUtf8()), Rule.hold("app", "cache"));
    return across(story, read, story.ada(), story.secret());
  }

  /** The secret is withdrawn, and Ada joins. */
  private List<Boolean> withTheAnswerHeld(Function<List<Key>, List<Boolean>> read)
      throws Exception {
    Story story = new Story(++stories);
    writer.put(story.secret(), story.value());
    cluster.faults().addAt(story.value(), Rule.hold("cache", "app"));
    return across(story, read, story.secret(), story.ada());
  }

  private List<Boolean> across(
      Story story, Function<List<Key>, List<Boolean>> read, Key leaving, Key coming)
      throws Exception {
    try {
      CompletableFuture<List<Boolean>> seen =
          CompletableFuture.supplyAsync(() -> read.apply(story.both()), Thread.ofPlatform()::start);
      assertThat(Waiting.until(PATIENCE, () -> !cluster.faults().rules().isEmpty()))
          .as("the read has set off the hold")
          .isTrue();
      writer.delete(leaving);
      writer.put(coming, story.value());
      assertThat(seen).as("the read spans both writes").isNotDone();
      cluster.faults().heal();
      return seen.join();
    } finally {
      cluster.faults().heal();
    }
  }
}
