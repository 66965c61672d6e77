package dev.rangefence.storage;

import dev.rangefence.core.Interval;
import dev.rangefence.core.time.Clock;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Stamp;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.directory.RefusedWrite;
import dev.rangefence.store.directory.RefusedWrite.Why;
import dev.rangefence.store.directory.StorageCounters;
import dev.rangefence.store.replicated.StorageMessage;
import dev.rangefence.store.replicated.StorageMessage.InDoubt;
import dev.rangefence.store.replicated.StorageMessage.Install;
import dev.rangefence.store.replicated.StorageMessage.Installed;
import dev.rangefence.store.replicated.StorageMessage.Read;
import dev.rangefence.store.replicated.StorageMessage.ReadVersions;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import dev.rangefence.store.replicated.StorageMessage.Request;
import dev.rangefence.store.replicated.StorageMessage.Shed;
import dev.rangefence.store.replicated.StorageMessage.Written;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Counts what this node answers, and remembers the latest writes that it refused. Any thread. */
final class RequestCounts {
  private static final Logger REFUSALS = System.getLogger("dev.rangefence.refusals");
  private static final int MAX_REFUSALS = 16_384;

  private final String node;
  private final Clock clock;
  private final Deque<RefusedWrite> refusals = new ArrayDeque<>();
  private final LongAdder writeNanos = new LongAdder();
  private final Counter reads;
  private final Counter writes;
  private final Counter fencedWrites;
  private final Counter installs;
  private final Counter partialInstalls;
  private final Counter shed;

  RequestCounts(String node, Clock clock, MeterRegistry meters) {
    this.node = node;
    this.clock = clock;
    reads = counter("reads", "Keys and pages read", meters);
    writes = counter("writes", "Writes applied", meters);
    fencedWrites = counter("writes.fenced", "Writes refused for their token", meters);
    installs = counter("installs", "Guards installed", meters);
    partialInstalls =
        counter("installs.partial", "Installs that a tablet covered only in part", meters);
    shed = counter("shed", "Requests refused for overload or a full disk", meters);
  }

  void note(String sender, Request request, Reply reply, long arrivedNanos) {
    if (reply instanceof Shed) {
      shed.increment();
    }
    switch (request) {
      case StorageMessage.Apply(Write write) -> noteWrite(sender, write, reply, arrivedNanos);
      case Install install when reply instanceof Installed(InstallResult result) -> {
        installs.increment();
        if (result instanceof InstallResult.Covered(Interval part, _)
            && !part.equals(install.interval())) {
          partialInstalls.increment();
        }
      }
      case StorageMessage.InstallEach each
          when reply instanceof StorageMessage.InstalledEach done -> {
        for (int i = 0; i < done.results().size(); i++) {
          if (!(done.results().get(i) instanceof InstallResult.Retry)) {
            note(
                sender, each.installs().get(i), new Installed(done.results().get(i)), arrivedNanos);
          }
        }
      }
      case Read _ when reply instanceof StorageMessage.Found -> reads.increment();
      case StorageMessage.ReadEach _ when reply instanceof StorageMessage.FoundEach found ->
          reads.increment(found.stored().size());
      case ReadVersions _ when reply instanceof StorageMessage.Versions(List<Stamp> all) ->
          reads.increment(all.size());
      case StorageMessage.ListKeys _ when reply instanceof StorageMessage.Listed ->
          reads.increment();
      default -> {}
    }
  }

  StorageCounters counters() {
    return new StorageCounters(
        (long) reads.count(),
        (long) writes.count(),
        (long) fencedWrites.count(),
        (long) installs.count(),
        (long) partialInstalls.count(),
        (long) shed.count());
  }

  /** The sum of the applied writes' times, from their arrival to their answer. */
  long writeNanos() {
    return writeNanos.sum();
  }

  synchronized List<RefusedWrite> refusalsAt(long position) {
    return refusals.stream().filter(refused -> refused.position() == position).toList();
  }

  private void noteWrite(String sender, Write write, Reply reply, long arrivedNanos) {
    switch (reply) {
      case Written(WriteResult.Applied _) -> {
        writes.increment();
        writeNanos.add(clock.nanos() - arrivedNanos);
      }
      case Written(WriteResult.Fenced _) -> refuse(sender, write, Why.FENCED);
      case Written(WriteResult.GuardsLost _) -> refuse(sender, write, Why.GUARDS_LOST);
      case Written _ -> refuse(sender, write, Why.NOT_INSTALLED);
      case Shed _ -> refuse(sender, write, Why.SHED);
      case InDoubt _ -> {}
      default -> refuse(sender, write, Why.MISROUTED);
    }
  }

  private synchronized void refuse(String sender, Write write, Why why) {
    if (why == Why.FENCED || why == Why.GUARDS_LOST) {
      fencedWrites.increment();
    }
    if (refusals.size() == MAX_REFUSALS) {
      refusals.remove();
    }
    refusals.add(
        new RefusedWrite(node, sender, write.position(), write.version(), why, clock.wallMillis()));
    REFUSALS.log(
        Level.DEBUG,
        () -> "refused write key=" + write.changes().getFirst().key() + " reason=" + why);
  }

  private static Counter counter(String name, String help, MeterRegistry meters) {
    return Counter.builder("rangefence.storage." + name).description(help).register(meters);
  }
}
