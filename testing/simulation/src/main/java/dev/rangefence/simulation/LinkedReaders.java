package dev.rangefence.simulation;

import dev.rangefence.core.Key;
import dev.rangefence.linked.SimLinked;
import dev.rangefence.testkit.SimProcess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Applications inside the cache servers' processes, which read as linked mode does. */
final class LinkedReaders {
  private final SimCluster cluster;
  private final Workload workload;
  private final Map<SimCache, SimLinked> readers = new HashMap<>();

  LinkedReaders(SimCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.workload = workload;
  }

  /** Reads {@code written} and a few other keys, mostly at its owner, as a front end would ask. */
  void readAround(Key written) {
    List<SimCache> all = cluster.caches.stream().map(cluster::cache).toList();
    SimCache any = all.get(workload.random.nextInt(all.size()));
    SimCache server = all.stream().filter(each -> each.owns(written)).findFirst().orElse(any);
    long delayNanos = workload.random.nextInt(1 << workload.random.nextInt(10, 24));
    SimCache asked = workload.random.nextInt(4) == 0 ? any : server;
    asked.process().loop().schedule(delayNanos, () -> read(asked, written));
  }

  private void read(SimCache server, Key first) {
    List<Key> keys =
        Stream.concat(Stream.of(first), Stream.generate(workload::pickKey))
            .limit(workload.random.nextInt(1, 7))
            .toList();
    Observation seen = new Observation(workload.timeline, workload.timeline.now());
    workload.checked(
        readers.computeIfAbsent(server, this::link).getAll(keys),
        answers -> {
          seen.read(keys, answers).require(Violation.Check.ONE_INSTANT);
          workload.tally.add("read in a linked server");
        });
  }

  private SimLinked link(SimCache server) {
    SimProcess process = server.process();
    return new SimLinked(server.cache(), workload.builderFor(process).build(), process.loop());
  }
}
