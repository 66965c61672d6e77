package dev.rangefence.simulation;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.control.admin.RangeInfo;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** What the tests of load on a simulated cluster have in common. */
final class Traffic {
  private Traffic() {}

  /** A client with the default settings, in a process of its own, once it is ready. */
  static RangefenceClient client(SimCluster cluster, String name) {
    SimProcess process = cluster.newProcess(name, Role.CLIENT);
    RangefenceClient client =
        RangefenceClient.builder(cluster.caches.stream().map(SimWorld::addressOf).toList())
            .loop(process.loop())
            .network(process)
            .build();
    cluster.world.await(client.ready());
    return client;
  }

  /** Schedules calls at a steady rate. The list fills as they are made. */
  static <T> List<T> offer(SimWorld world, int perSecond, int seconds, Supplier<T> call) {
    List<T> calls = new ArrayList<>();
    for (long i = 0; i < (long) perSecond * seconds; i++) {
      world.after(i * 1_000_000_000 / perSecond, () -> calls.add(call.get()));
    }
    return calls;
  }

  /** Deals the ranges out to the cache servers, and returns the operator's client that did so. */
  static AdminClient spreadRanges(SimCluster cluster) {
    SimProcess operator = cluster.world.process("operator", Role.CLIENT);
    AdminClient admin = new AdminClient(operator, operator.loop(), cluster.controllerAddresses());
    List<RangeInfo> ranges = cluster.world.await(admin.ranges());
    for (int i = 0; i < ranges.size(); i++) {
      String owner = cluster.caches.get(i % cluster.caches.size());
      cluster.world.await(admin.move(ranges.get(i).interval().first(), owner));
    }
    return admin;
  }
}
