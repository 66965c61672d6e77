package dev.rangefence.bench.driver;

import dev.rangefence.bench.driver.Application.Caller;
import dev.rangefence.bench.load.LoadClient;
import dev.rangefence.bench.load.Pacer;
import dev.rangefence.bench.load.PreciseSleep;
import dev.rangefence.bench.load.Query;
import dev.rangefence.bench.load.Write;
import dev.rangefence.bench.workload.Traffic;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.time.Loop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/** One Rangefence client, read through its blocking {@code getAll}. Writes do not hold it up. */
final class BlockingLoadClient implements LoadClient {
  private final RangefenceClient client;
  private final Loop loop;
  private final Traffic traffic;
  private final Caller caller;
  private final int threads;
  private List<Query> due = new ArrayList<>();
  private int dueKeys;

  BlockingLoadClient(
      RangefenceClient client, Loop loop, Traffic traffic, Caller caller, int threads) {
    this.client = client;
    this.loop = loop;
    this.traffic = traffic;
    this.caller = caller;
    this.threads = threads;
  }

  @Override
  public void drive(Pacer pacer) {
    if (caller == Caller.BLOCKING) {
      PreciseSleep.drive(pacer, threads);
    } else if (caller == Caller.VIRTUAL) {
      PreciseSleep.driveOn(loop, pacer); // As a server's I/O thread starts each request's.
    } else {
      LoadClient.super.drive(pacer);
    }
  }

  @Override
  public void read(Query query) {
    if (caller == Caller.VIRTUAL) {
      Thread.startVirtualThread(() -> getAll(List.of(query), query.size()));
    } else if (caller != Caller.BATCHED) {
      getAll(List.of(query), query.size());
    } else {
      if (dueKeys + query.size() > Limits.MAX_KEYS_PER_READ) {
        flush();
      }
      due.add(query);
      dueKeys += query.size();
    }
  }

  @Override
  public void flush() {
    List<Query> queries = due;
    int keyCount = dueKeys;
    if (!queries.isEmpty()) {
      due = new ArrayList<>();
      dueKeys = 0;
      getAll(queries, keyCount);
    }
  }

  private void getAll(List<Query> queries, int keyCount) {
    List<Key> keys = new ArrayList<>(keyCount);
    for (Query query : queries) {
      Collections.addAll(keys, RangefenceReads.keys(query, traffic));
    }
    try {
      Iterator<Versioned> answers = client.getAll(keys).iterator();
      queries.forEach(query -> RangefenceReads.check(query, answers));
    } catch (ReadException e) {
      queries.forEach(query -> query.fail(e));
    }
  }

  @Override
  public void write(Write write) {
    RangefenceWrites.send(client, Key.wrap(traffic.name(write.key())), write);
  }

  @Override
  public void writeTogether(List<Write> writes) {
    RangefenceWrites.sendTogether(client, traffic, writes);
  }

  @Override
  public void close() {
    client.close();
  }
}
