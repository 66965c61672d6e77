package dev.rangefence.verify.scenario;

import dev.rangefence.cache.CacheNode;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.core.Address;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Identity;
import dev.rangefence.net.Security;
import dev.rangefence.node.HostSettings;
import dev.rangefence.node.NodeHost;
import dev.rangefence.node.ReservedPorts;
import dev.rangefence.store.Store;
import dev.rangefence.store.Write;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;

/**
 * A real cache server, in a {@link ChildProcess} that stops when it has checked its lease and is
 * about to hand one key's write to storage.
 */
final class PausingOwner {
  static final String NAME = "pausing-cache";

  private PausingOwner() {}

  /** Returns once it has joined the cluster. */
  static ChildProcess start(Run run, ReservedPorts ports, Key key) {
    ChildProcess child =
        new ChildProcess(run, PausingOwner.class, "" + ports.port(0), key.toUtf8());
    ClusterQueries.awaitServer(run, NAME);
    return child;
  }

  static void main(String[] arguments) {
    LocalCluster cluster = LocalCluster.open(Path.of(arguments[0]));
    Address address = Address.loopback(Integer.parseInt(arguments[1]));
    Key key = Key.of(arguments[2]);
    Identity identity = new Identity(cluster.name(), NAME, Role.CACHE);
    NodeHost host =
        new NodeHost(
            new HostSettings(
                identity, Security.none(), address, address, cluster.addresses(Role.CONTROLLER)),
            new SimpleMeterRegistry());
    Store.Opener real = BackingStore.opener(cluster, host.network());
    Predicate<Object> changesKey =
        argument ->
            argument instanceof List<?> writes
                && writes.getFirst() instanceof Write write
                && write.changes().getFirst().key().equals(key);
    CacheNode.start(
        host,
        CacheSettings.defaults().withLoops(1).withMemoryBytes(64 << 20),
        loop -> PausePoint.before(Store.class, real.open(loop), "writeInTurn", changesKey));
    ProcessHandle.current().parent().orElseThrow().onExit().join();
    System.exit(0);
  }
}
