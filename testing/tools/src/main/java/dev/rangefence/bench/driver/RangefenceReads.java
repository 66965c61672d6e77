package dev.rangefence.bench.driver;

import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Raw;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;

/** Reads through a Rangefence client, linked or not. */
final class RangefenceReads {
  private RangefenceReads() {}

  static Key[] keys(Query query, Traffic traffic) {
    Key[] keys = new Key[query.size()];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = Key.wrap(traffic.name(query.key(index)));
    }
    return keys;
  }

  static void send(RangefenceClient client, Key[] keys, Query query) {
    client
        .getAllAsync(Arrays.asList(keys))
        .whenComplete((answers, failure) -> {
          if (failure == null) {
            if (dev.rangefence.core.internal.Knob.deliverer == Thread.currentThread()) dev.rangefence.core.internal.Knob.later.add(() -> check(query, answers.iterator()));
            else check(query, answers.iterator());
          } else {
            query.fail(failure);
          }
        });
  }

  static void check(Query query, Iterator<Versioned> answers) {
    for (int index = 0; index < query.size(); index++) {
      Versioned answer = answers.next();
      if (answer.found()) {
        // The checksum would copy a read-only buffer, which no peer's value is.
        query.found(index, ByteBuffer.wrap(Raw.array(answer.value())), answer.version().value());
      } else {
        query.missing(index);
      }
    }
    query.done();
  }
}
