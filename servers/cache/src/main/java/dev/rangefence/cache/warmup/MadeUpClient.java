package dev.rangefence.cache.warmup;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Network;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.AnswerBatch;
import dev.rangefence.protocol.AskBatch;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Condition;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.ServerTime;
import dev.rangefence.protocol.Transaction;
import dev.rangefence.protocol.map.RangeMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps one server of a rehearsal busy, a request at a time, with every common kind of read and
 * write: code that is compiled without a branch is compiled again when that branch is first taken.
 */
final class MadeUpClient implements Receiver<CacheMessage> {
  private static final List<Key> KEYS =
      IntStream.range(0, 1024)
          .mapToObj(i -> Key.of(i % 4 == 0 ? "{" + i / 16 + "}" + i : "k".repeat(i % 40) + i))
          .toList();
  private static final List<Bytes> VALUES =
      Stream.of(16, 200, 200, 1000, 3000, 30_000).map(n -> Bytes.wrap(new byte[n])).toList();
  private static final int WRITE_ONE_IN = 8;
  private static final int PAUSE_ONE_IN = 8;
  private static final int READ_MILLIS = 60_000;
  private static final int HOT_ONE_IN = 2;
  private static final int HOT_KEYS = 2;
  private static final long WRITE_NANOS = 60_000_000_000L;
  private static final int MAX_KEYS_PER_READ = 8;

  private final Link<CacheMessage> link;
  private final Supplier<RangeMap> map;
  private final RandomGenerator random;
  private final long[] versions = new long[KEYS.size()];
  private final int[] asked = new int[MAX_KEYS_PER_READ];
  private long lastCall;
  private long epoch;
  private boolean paused;

  /** Call it on {@code loop}. */
  MadeUpClient(Network network, Address server, Loop loop, Supplier<RangeMap> map) {
    this.map = map;
    this.random = loop.random();
    this.link = network.connect(server, CacheMessage.PROTOCOL, loop, this);
    link.send(++lastCall, new Request.AwaitMap(0));
  }

  long requests() {
    return lastCall;
  }

  void close() {
    link.close();
  }

  @Override
  public void onMessage(long call, CacheMessage message) {
    if (message instanceof Reply.Recall recall) {
      link.send(new Request.Recalled(recall.number()));
    } else if (call == lastCall
        || (message instanceof Reply.SharedValue shared
            && shared.askers().stream().anyMatch(asker -> asker.call() == lastCall))) {
      if (message instanceof Reply.Answers reply) {
        learn(reply.answers());
      }
      link.send(++lastCall, next());
    }
  }

  private void learn(AnswerBatch answers) {
    for (int row = 0; row < answers.size(); row++) {
      versions[asked[answers.index(row)]] = answers.version(row);
    }
  }

  /** A few keys are read and written so often that readers meet marks, and writes queue. */
  private int drawKeyBelow(int limit) {
    return random.nextInt(random.nextInt(HOT_ONE_IN) == 0 ? HOT_KEYS : limit);
  }

  private Request write() {
    int number = drawKeyBelow(KEYS.size() * 7 / 8); // The others stay absent.
    int choice = random.nextInt(VALUES.size() + 1);
    Change change =
        new Change(KEYS.get(number), choice < VALUES.size() ? VALUES.get(choice) : null);
    List<Transaction.KeyCheck> checks =
        versions[number] != 0 && random.nextInt(4) == 0
            ? List.of(
                new Transaction.KeyCheck(
                    change.key(), new Condition.IfVersion(new Version(versions[number]))))
            : List.of();
    return new Request.Write(
        epoch,
        new Transaction(checks, List.of(), List.of(change), false),
        ServerTime.now(link.loop().clock()).plusNanos(WRITE_NANOS),
        false);
  }

  private Request next() {
    if (paused) {
      paused = false;
      link.send(new Request.Resume(1));
    }
    if (map.get().epoch() > epoch) {
      epoch = map.get().epoch();
      link.send(new Request.AwaitMap(epoch - 1));
      return new Request.Ping();
    } else if (random.nextInt(WRITE_ONE_IN) == 0) {
      return write();
    }
    paused = random.nextInt(PAUSE_ONE_IN) == 0;
    if (paused) {
      link.send(
          new Request.Pause(1, 0, new long[] {KEYS.get(random.nextInt(HOT_KEYS)).position()}));
    }
    int count = 1 + random.nextInt(MAX_KEYS_PER_READ);
    AskBatch asks = new AskBatch(count);
    for (int i = 0; i < count; i++) {
      asked[i] = i == 0 ? drawKeyBelow(KEYS.size()) : random.nextInt(KEYS.size());
      long held = random.nextInt(4) == 0 ? versions[asked[i]] : 0;
      asks.add(KEYS.get(asked[i]), held, random.nextInt(8) == 0);
    }
    return new Request.Read(epoch - 1, false, true, true, asks, READ_MILLIS);
  }
}
