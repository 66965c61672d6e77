package dev.rangefence.cache.session;

import dev.rangefence.cache.keys.Hits;
import dev.rangefence.cache.keys.Reader;
import dev.rangefence.cache.keys.Shared;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Payload;
import dev.rangefence.core.link.Link;
import dev.rangefence.protocol.Answer;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import dev.rangefence.store.Stored;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * One multi-key read, on its link's loop. Hits are answered here and now, a frame at a time, and
 * each frame checks the lease once, after its lookups (C1). Every other key goes to its own loop
 * and is answered by {@link LateAnswers}. Nothing here ever writes to the cache.
 *
 * <p>No value waits on the heap for a client that is slow to read: the key is looked up again once
 * the link has room.
 */
final class ReadCall {
  private static final int FRAME_BYTES = 256 << 10;
  private static final int SAMPLE_ONE_IN = 64;

  /** How many misses may be out once their values have begun to arrive faster than they leave. */
  private static final int MISSES_WHEN_SLOW = 2;

  private final ClientSession session;
  private final Shared shared;
  private final Link<CacheMessage> link;
  private final long call;
  private final Request.Read request;
  private final BitSet toLookUp;
  private int missesAllowed = Integer.MAX_VALUE;
  private int missesOut;
  private boolean paused;
  private boolean replied;
  private boolean timed;
  private long startNanos;

  ReadCall(ClientSession session, long call, Request.Read request) {
    this.session = session;
    this.shared = session.shared();
    this.link = session.link();
    this.call = call;
    this.request = request;
    this.toLookUp = new BitSet(request.keys().size());
  }

  void start() {
    int size = request.keys().size();
    shared.counters().add(Count.READS, size);
    int firstSample = link.loop().random().nextInt(SAMPLE_ONE_IN);
    timed = firstSample == 0;
    startNanos = timed ? shared.readLatencies().start() : 0;
    for (int i = firstSample; i < size; i += SAMPLE_ONE_IN) {
      shared.samples().record(request.keys().get(i).key(), SAMPLE_ONE_IN);
    }
    toLookUp.set(0, size);
    resume();
  }

  void resume() {
    paused = false;
    advance();
    if (!replied && !paused) {
      // The client takes a read with no reply for a queue at the server, and holds others back.
      send(List.of(), 0);
    }
  }

  private void advance() {
    while (!toLookUp.isEmpty() && missesOut < missesAllowed && !paused && !session.isClosed()) {
      if (link.writable()) {
        sendFrame();
      } else {
        paused = true;
        session.pause(this);
      }
    }
    if (timed && missesOut == 0 && toLookUp.isEmpty()) {
      shared.readLatencies().stop(startNanos);
    }
  }

  private void sendFrame() {
    List<Answer> answers = new ArrayList<>(toLookUp.cardinality());
    List<Integer> misses = new ArrayList<>();
    try (Hits hits = shared.hits()) {
      int bytes = 0;
      int index = toLookUp.nextSetBit(0);
      if (index == 0) {
        hits.prefetch(request.keys(), Request.Ask::key);
      }
      while (index >= 0 && bytes < FRAME_BYTES && missesOut + misses.size() < missesAllowed) {
        toLookUp.clear(index);
        Entry entry = hits.find(request.keys().get(index).key());
        if (entry == null) {
          misses.add(index);
        } else {
          Answer answer = answer(index, entry.version(), entry, hits);
          answers.add(answer);
          bytes += answer instanceof Answer.Found ? entry.length() : 0;
        }
        index = toLookUp.nextSetBit(index);
      }
      long leaseNanosLeft = hits.leaseNanosLeft();
      if (leaseNanosLeft <= 0) {
        answers.forEach(answer -> misses.add(answer.index()));
      } else if (!answers.isEmpty()) {
        shared.counters().add(Count.HITS, answers.size());
        send(answers, leaseNanosLeft);
      }
    }
    if (!misses.isEmpty()) {
      dispatch(misses);
    }
  }

  private Answer answer(int index, Version version, Payload value, Hits hits) {
    Request.Ask ask = request.keys().get(index);
    boolean leased = ask.wantsLease() && grantLease(ask.key(), version, hits);
    if (version.isAbsent()) {
      return new Answer.Absent(index, leased);
    } else if (version.equals(ask.held())) {
      shared.counters().add(Count.UNCHANGED);
      return new Answer.Unchanged(index, leased);
    }
    return new Answer.Found(index, leased, version, value);
  }

  /** The second look is the one that counts: a write may have come and gone before registering. */
  private boolean grantLease(Key key, Version version, Hits hits) {
    boolean granted =
        hits.mayLease(key, version)
            && session.holder().register(key)
            && hits.mayLease(key, version);
    shared.counters().add(Count.LEASES_GRANTED, granted ? 1 : 0);
    return granted;
  }

  private void dispatch(List<Integer> misses) {
    List<Answer> redirects = new ArrayList<>();
    for (int index : misses) {
      Key key = request.keys().get(index).key();
      boolean owned = shared.ownership().tenureAt(key.position()) != null;
      if (!owned && !request.backup() && shared.isElsewhere(key, request.mapEpoch())) {
        redirects.add(new Answer.Declined(index, Refusal.WRONG_OWNER));
      } else {
        if (!owned && request.backup()) {
          shared.ownership().ownerSilent(key.position());
        }
        missesOut++;
        session.shards().read(key, new Miss(index));
      }
    }
    if (!redirects.isEmpty()) {
      shared.counters().add(Count.REDIRECTS, redirects.size());
      send(redirects, 0);
    }
  }

  /** A grant counts only together with the lease time in its frame, which may be none. */
  private void send(List<Answer> answers, long leaseNanosLeft) {
    replied = true;
    link.send(
        call, new Reply.Answers(session.mapEpoch(), session.extendLeases(leaseNanosLeft), answers));
  }

  /** A key of this read that was not a hit. */
  final class Miss implements Reader {
    private final int index;

    Miss(int index) {
      this.index = index;
    }

    @Override
    public Version held() {
      return ask().held();
    }

    @Override
    public void found(Stored stored) {
      session.lateAnswers().add(this, stored);
    }

    @Override
    public void declined(Refusal why) {
      link.loop()
          .execute(() -> {
            send(List.of(new Answer.Declined(index, why)), 0);
            done();
          });
    }

    Request.Ask ask() {
      return request.keys().get(index);
    }

    Reply.Asker asker() {
      return new Reply.Asker(call, index);
    }

    /** Drops the answer for want of room on the link. */
    void lookAgain() {
      toLookUp.set(index);
      missesAllowed = MISSES_WHEN_SLOW;
    }

    void deliver(Stored stored) {
      Bytes value = stored.value();
      try (Hits hits = shared.hits()) {
        Answer answer = answer(index, stored.version(), value == null ? Bytes.EMPTY : value, hits);
        send(List.of(answer), hits.leaseNanosLeft());
      }
    }

    void done() {
      missesOut--;
      advance();
    }
  }
}
