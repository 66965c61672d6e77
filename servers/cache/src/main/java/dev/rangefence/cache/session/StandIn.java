package dev.rangefence.cache.session;

import dev.rangefence.core.Address;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Absence;
import dev.rangefence.core.link.Link;
import dev.rangefence.core.link.Receiver;
import dev.rangefence.protocol.AnswerBatch;
import dev.rangefence.protocol.AskTable;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.protocol.ServerTime;
import dev.rangefence.protocol.Trace;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.protocol.map.MapUpdate;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plays a cache server for a client that rehearses, on a link of {@link CacheMessage#REHEARSAL}. It
 * makes every answer up, and has no way to the cache, to storage or to the server's counts.
 *
 * <p>Now and then it does each thing that a real server seldom does, since code that is compiled
 * without a branch is thrown away when that branch is first taken.
 */
public final class StandIn implements Receiver<CacheMessage> {
  private static final List<CacheServer> SERVERS =
      IntStream.rangeClosed(1, 8)
          .mapToObj(id -> new CacheServer(id, "stand-in-" + id, new Address("stand-in", id)))
          .toList();

  private static final List<Interval> RANGES = Interval.ALL.divide(1000);

  private static final List<Bytes> VALUES =
      Stream.of(16, 50, 200, 200, 700, 1500, 5000, 20_000)
          .map(length -> Bytes.wrap(new byte[length]))
          .toList();

  private static final Bytes RARE_VALUE = Bytes.wrap(new byte[100_000]);

  /** Further keys of a request are absent, which bounds the size of a reply. */
  private static final int MAX_VALUES = 8;

  private static final int RARE_ONE_IN = 64;
  private static final int ABSENT_ONE_IN = 11;
  private static final long LEASE_NANOS = 100_000_000;
  private static final long OLD_NANOS = 10_000_000_000L;

  private final Link<CacheMessage> link;
  private final RandomGenerator random;
  private final AskTable keys = new AskTable();
  private long epoch = 1;
  private long recalls;

  public StandIn(Link<CacheMessage> link) {
    this.link = link;
    this.random = link.loop().random();
  }

  @Override
  public void onMessage(long call, CacheMessage message) {
    switch (message) {
      case Request.Read read -> answer(call, read);
      case Request.Write _ -> link.send(call, new Reply.Committed(new Version(1), List.of()));
      case Request.Ping _ ->
          link.send(
              call,
              new Reply.Pong(epoch, LEASE_NANOS, ServerTime.now(link.loop().clock()), recalls));
      case Request.AwaitMap(long known) -> sendMapAfter(call, known);
      case Request.Farewell _ -> link.close();
      default -> {}
    }
  }

  private void sendMapAfter(long call, long known) {
    if (known < epoch) {
      boolean whole = known == 0;
      List<MapUpdate.Span> spans =
          (whole ? RANGES.stream() : Stream.of(RANGES.get(random.nextInt(RANGES.size()))))
              .map(range -> new MapUpdate.Span(range, 1L + random.nextInt(SERVERS.size())))
              .toList();
      MapUpdate update = new MapUpdate(known, epoch, whole ? SERVERS : List.of(), spans, List.of());
      link.send(call, new Reply.NewMap(update));
    }
  }

  private void answer(long call, Request.Read read) {
    read.asks().copyTo(keys);
    epoch = Math.max(epoch, read.mapEpoch() + (random.nextInt(16 * RARE_ONE_IN) == 0 ? 1 : 0));
    AnswerBatch answers = new AnswerBatch(keys.size());
    for (int index = 0; index < keys.size(); index++) {
      addAnswer(answers, index);
    }
    long trace = Trace.of(link.loop().clock().nanos());
    link.send(call, new Reply.Answers(epoch, LEASE_NANOS, !rarely(), trace, answers, recalls));
    if (keys.size() > 0 && keys.wantsLease(0) && random.nextInt(4) == 0) {
      recalls++;
      link.send(recalls, new Reply.Recall(recalls, new int[] {keys.hash(0)}));
    }
  }

  private void addAnswer(AnswerBatch answers, int index) {
    boolean changed = rarely();
    boolean leased = keys.wantsLease(index) && !changed;
    long ageNanos = changed ? 0 : OLD_NANOS;
    long held = keys.heldVersion(index);
    if (held != 0 && !changed) {
      answers.unchanged(index, leased, ageNanos);
    } else if (index >= MAX_VALUES || keys.hash(index) % ABSENT_ONE_IN == 0) {
      answers.absent(index, leased, ageNanos, Absence.upTo(1));
    } else {
      Bytes usual = VALUES.get(Math.floorMod(keys.hash(index), VALUES.size()));
      answers.found(index, leased, ageNanos, held + 1, rarely() ? RARE_VALUE : usual);
    }
  }

  private boolean rarely() {
    return random.nextInt(RARE_ONE_IN) == 0;
  }
}
