package dev.rangefence.bench.driver;

import dev.rangefence.bench.load.Write;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.client.Batch;
import dev.rangefence.client.BatchOutcome;
import dev.rangefence.client.Condition;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import java.util.List;

/** Writes through a Rangefence client, linked or not. */
final class RangefenceWrites {
  private RangefenceWrites() {}

  static void send(RangefenceClient client, Key key, Write write) {
    if (!write.conditional()) {
      send(client, key, write, Condition.always());
      return;
    }
    client
        .getAsync(key)
        .whenComplete((current, failure) -> {
          if (failure == null) {
            send(client, key, write, Condition.ifVersion(current.version()));
          } else {
            write.refused(failure);
          }
        });
  }

  private static void send(RangefenceClient client, Key key, Write write, Condition condition) {
    client
        .write(key, write.deletes() ? null : Bytes.wrap(write.newValue()), condition)
        .thenAccept(outcome -> {
          switch (outcome) {
            case WriteOutcome.Committed _ -> write.committed();
            case WriteOutcome.Conflict _ -> write.conflicted();
            case WriteOutcome.Refused refused -> write.refused(refused);
            case WriteOutcome.Unknown unknown -> write.unknown(unknown);
          }
        });
  }

  static void sendTogether(RangefenceClient client, Traffic traffic, List<Write> writes) {
    Batch batch = new Batch();
    writes.forEach(
        write -> batch.put(Key.wrap(traffic.name(write.key())), Bytes.wrap(write.newValue())));
    client
        .write(batch)
        .thenAccept(outcome -> {
          switch (outcome) {
            case BatchOutcome.Committed _ -> writes.forEach(Write::committed);
            case BatchOutcome.Conflict _ -> writes.forEach(Write::conflicted);
            case BatchOutcome.Refused refused -> writes.forEach(write -> write.refused(refused));
            case BatchOutcome.Unknown unknown -> writes.forEach(write -> write.unknown(unknown));
          }
        });
  }
}
