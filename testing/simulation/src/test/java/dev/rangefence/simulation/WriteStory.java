package dev.rangefence.simulation;

import static java.time.Duration.ofSeconds;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.client.ClientBuilder;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** The stage for a story of writes: three cache servers, two clients, and a key with a value. */
abstract class WriteStory {
  static final String OWNER = "cache-1";
  static final Key ACL = Key.of("acl:alice");

  final SimWorld world;
  private final FileSystem disk = Jimfs.newFileSystem(Configuration.unix());
  SimCluster cluster;
  RangefenceClient app;
  RangefenceClient other;
  private AdminClient admin;

  WriteStory() {
    this(1);
  }

  WriteStory(long seed) {
    world = new SimWorld(seed);
  }

  @BeforeEach
  void start() {
    Simulate.silenceLogs();
    SimCluster.Shape shape =
        new SimCluster.Shape(
            3,
            ControllerSettings.defaults().withRanges(6).withSharder(false),
            CacheSettings.defaults().withLoops(2).withMemoryBytes(16 << 20));
    cluster = new SimCluster(world, disk.getPath("/raft"), new Tally(), shape);
    world.runFor(ofSeconds(15));
    SimProcess operator = world.process("operator", Role.CLIENT);
    admin = new AdminClient(operator, operator.loop(), cluster.controllerAddresses());
    move(ACL, OWNER);
    app = client("app");
    other = client("other");
    world.await(app.putAsync(ACL, Bytes.utf8("viewer")));
    world.await(other.putAsync(ACL, Bytes.utf8("viewer")));
  }

  @AfterEach
  void end() throws IOException {
    cluster.close();
    disk.close();
  }

  RangefenceClient client(String name) {
    return builder(name, cluster.caches).build();
  }

  ClientBuilder builder(String name, List<String> seeds) {
    SimProcess process = cluster.newProcess(name, Role.CLIENT);
    return RangefenceClient.builder(seeds.stream().map(SimWorld::addressOf).toList())
        .loop(process.loop())
        .network(process);
  }

  long count(String server, Count count) {
    return cluster.cache(server).cache().count(count);
  }

  void move(Key key, String server) {
    world.await(admin.move(key.position(), server));
  }
}
