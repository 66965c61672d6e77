package dev.rangefence.cache.keys;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.time.Timer;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.store.Stored;
import dev.rangefence.store.WriteResult;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One version on its way to storage. While it exists its key is marked (C4).
 *
 * <p>It stands for one or more writes, of which only the last is stored; the others took effect
 * just before it (C5). It ends when no attempt can still land, or with the tenure:
 *
 * <pre>
 * storage says   no attempt was doubtful     after a doubtful one
 * applied        committed                   committed
 * fenced         writes wait for a token     unknown
 * refused        refused                     resend
 * nothing        resend                      resend
 * </pre>
 *
 * Resending the same version is safe, because storage applies it at most once (G5, C6).
 */
final class Commit {
  /** After this, readers ask storage as well, and take whichever answer comes first (C5). */
  private static final Duration STALLED = Duration.ofMillis(25);

  private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(5).toNanos();
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(250).toNanos();

  /** A write and the version that it was given. */
  record Member(PendingWrite write, Version version) {}

  private final Shard shard;
  private final KeyState state;
  private final Key key;
  private final List<Member> members;
  private final Version version;
  private final @Nullable Bytes value;
  private final Set<Reader> readers = new LinkedHashSet<>();
  private Timer stallTimer = Timer.NONE;
  private boolean stalled;
  private boolean doubted;
  private long pauseNanos = FIRST_PAUSE_NANOS;

  Commit(Shard shard, KeyState state, List<Member> members) {
    this.shard = shard;
    this.state = state;
    this.members = members;
    this.key = members.getLast().write().request().key();
    this.value = members.getLast().write().request().value();
    this.version = members.getLast().version();
  }

  void start() {
    members.forEach(member -> member.write().setAtStorage(true));
    shard.counters().add(Count.STORAGE_WRITES);
    stallTimer = shard.loop().schedule(STALLED, this::stall);
    attempt();
  }

  void join(Reader reader) {
    readers.add(reader);
    if (stalled) {
      askStorage(reader);
    }
  }

  private void stall() {
    stalled = true;
    readers.forEach(this::askStorage);
  }

  private void askStorage(Reader reader) {
    shard
        .backupReads()
        .read(
            key,
            new Reader() {
              @Override
              public Version held() {
                return reader.held();
              }

              @Override
              public void found(Stored stored) {
                if (readers.remove(reader)) {
                  reader.found(stored);
                }
              }

              @Override
              public void declined(Refusal why) {
                if (readers.remove(reader)) {
                  reader.declined(why);
                }
              }
            });
  }

  private List<Reader> takeReaders() {
    List<Reader> taken = List.copyOf(readers);
    readers.clear();
    return taken;
  }

  private void attempt() {
    Futures.whenDone(
        shard.store().write(key, version, value), shard.loop(), (result, _) -> decide(result));
  }

  private void decide(@Nullable WriteResult result) {
    switch (result) {
      case WriteResult.Applied _ -> applied();
      case WriteResult.Fenced _ -> {
        shard.ownership().guardRefused(key.position(), version.token());
        fenced();
      }
      case WriteResult.GuardsLost(Interval interval, Token floor) -> {
        shard.ownership().guardsLost(interval, floor);
        fenced();
      }
      case WriteResult.Refused(WriteResult.Reason reason) -> refused(reason);
      case WriteResult.Doubtful _ -> doubtful();
      case null -> doubtful();
    }
  }

  private void applied() {
    stallTimer.cancel();
    members.forEach(member -> member.write().reply(new Reply.Committed(member.version())));
    state.committed(value == null ? Stored.ABSENT : new Stored(version, value), takeReaders());
  }

  private void fenced() {
    shard.counters().add(Count.FENCED_WRITES);
    if (doubted) {
      giveUp("storage did not answer, and then fenced the write");
    } else {
      end();
      for (Member member : members) {
        member.write().setAtStorage(false);
        shard.write(member.write());
      }
    }
  }

  private void refused(WriteResult.Reason reason) {
    if (reason == WriteResult.Reason.UNAVAILABLE) {
      shard.ownership().storageFailed(key.position());
    } else if (reason == WriteResult.Reason.NOT_INSTALLED) {
      shard.ownership().guardRefused(key.position(), version.token());
    }
    if (doubted) {
      resendLater();
      return;
    }
    Refusal why =
        switch (reason) {
          case UNAVAILABLE, NOT_INSTALLED -> Refusal.UNAVAILABLE;
          case OVERLOADED -> Refusal.OVERLOADED;
          case DISK_FULL -> Refusal.STORAGE_FULL;
        };
    members.forEach(member -> shard.refuse(member.write(), why));
    end();
  }

  private void doubtful() {
    doubted = true;
    shard.ownership().storageFailed(key.position());
    resendLater();
  }

  private void resendLater() {
    shard.loop().schedule(shard.loop().random().nextLong(pauseNanos / 2, pauseNanos), this::resend);
    pauseNanos = Math.min(MAX_PAUSE_NANOS, pauseNanos * 2);
  }

  private void resend() {
    if (!state.isTenureUnbroken()) {
      giveUp("storage did not answer before the range moved");
    } else if (state.mayAnswer()) {
      attempt();
    } else {
      resendLater(); // No write is sent under a lapsed lease (L4).
    }
  }

  private void giveUp(String reason) {
    shard.counters().add(Count.UNKNOWN_WRITES, members.size());
    members.forEach(member -> member.write().reply(new Reply.Unknown(reason)));
    end();
  }

  private void end() {
    stallTimer.cancel();
    state.commitFailed(takeReaders());
  }
}
