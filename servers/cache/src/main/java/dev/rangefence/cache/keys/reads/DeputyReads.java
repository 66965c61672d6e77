package dev.rangefence.cache.keys.reads;

import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.ReadQueues;
import dev.rangefence.cache.keys.flow.Reader;
import dev.rangefence.cache.keys.flow.StorageRead;
import dev.rangefence.cache.memory.Entries;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.cache.owner.Tenancy;
import dev.rangefence.cache.stats.Counters;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Absence;
import dev.rangefence.core.time.Loop;
import dev.rangefence.protocol.CacheStats.Count;
import dev.rangefence.protocol.Fingerprint;
import dev.rangefence.protocol.Trace;
import dev.rangefence.store.Stamp;
import dev.rangefence.store.Store;
import dev.rangefence.store.Stored;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads on storage's word, whoever owns the key (C2). On the shard's loop.
 *
 * <p>A reader may share only a question that is sent after it arrived, since a write may have been
 * acknowledged in between. So readers gather while one round is out, and go together in the next. A
 * key costs storage one round at a time, however hot it is.
 *
 * <p>If this server or a reader has some version of the key, a round first asks storage for the
 * version alone, which answers every reader for whom that value is at hand (G5: a version names one
 * value). For the others it reads the value, and keeps that as a hint, which is never a hit. If
 * there turns out to be none, it asks for the version after all, whose stamp bounds the absence
 * (C12).
 */
public final class DeputyReads {
  private static final int CONCURRENT_CHECKS = 2;

  /** Each batch costs every storage group a message and a wake-up, however small it is. */
  private static final long CHECK_GAP_NANOS = 5_000_000;

  /** Takes what was read, to keep as a hint (L9). */
  public interface HintKeeper {
    void keep(Key key, Stored stored, long ageNanos);
  }

  private final Loop loop;
  private final Tenancy tenancy;
  private final Entries entries;
  private final Sightings sightings;
  private final HintKeeper hints;
  private final Counters counters;
  private final ReadQueues values;
  private final VersionChecks versions;
  private final Map<Key, Rounds> byKey = new HashMap<>();

  public DeputyReads(
      Loop loop,
      Tenancy tenancy,
      Entries entries,
      Sightings sightings,
      HintKeeper hints,
      Counters counters,
      Store store,
      ReadQueues values) {
    this.loop = loop;
    this.tenancy = tenancy;
    this.entries = entries;
    this.sightings = sightings;
    this.hints = hints;
    this.counters = counters;
    this.values = values;
    this.versions = new VersionChecks(loop, store, counters, CONCURRENT_CHECKS, CHECK_GAP_NANOS);
  }

  public void read(Key key, Reader reader) {
    if (reader.nanosLeft(loop.clock().nanos()) <= 0) {
      reader.declined(Decline.OVERLOADED); // After a stall, the sockets are full of such readers.
      return;
    }
    reader.waitsFor(Trace.Wait.OWNERSHIP);
    Rounds rounds = byKey.computeIfAbsent(key, Rounds::new);
    rounds.gathering.add(reader);
    if (!rounds.running) {
      rounds.start();
    }
  }

  private static boolean isConfirmed(Version atHand, Version stored) {
    return atHand.equals(stored);
  }

  /**
   * A question for the version, then if need be one for the value. A version that comes late counts
   * only until the second question leaves, since further readers join then.
   */
  private final class Round implements VersionChecks.Check, StorageRead {
    private final Rounds rounds;
    private boolean valueQueued;
    private boolean answered;
    private boolean askedForStamp;

    Round(Rounds rounds) {
      this.rounds = rounds;
    }

    @Override
    public Key key() {
      return rounds.key;
    }

    @Override
    public void sending() {
      valueQueued = false;
      rounds.sending();
    }

    @Override
    public void checked(@Nullable Stamp stamp) {
      askedForStamp = true;
      if (stamp == null || !rounds.confirm(stamp)) {
        valueQueued = true;
        values.read(rounds.key, this);
      }
    }

    @Override
    public void checkedLate(Stamp stamp) {
      if (valueQueued && rounds.confirm(stamp)) {
        valueQueued = false;
        answered = true;
      }
    }

    @Override
    public long nanosLeft(long nowNanos) {
      return Math.max(
          Reader.nanosLeft(rounds.sent, nowNanos), Reader.nanosLeft(rounds.gathering, nowNanos));
    }

    @Override
    public boolean isWanted() {
      return !answered;
    }

    @Override
    public void found(Stored stored) {
      if (stored.version().isAbsent() && !askedForStamp) {
        versions.ask(this);
      } else {
        rounds.found(stored);
      }
    }

    @Override
    public void declined(Decline why) {
      valueQueued = false;
      if (!answered) {
        rounds.declined(why);
      }
    }
  }

  /** One key's readers, and the round that is out for them. */
  private final class Rounds {
    private final Key key;
    private final List<Reader> gathering = new ArrayList<>();
    private List<Reader> sent = new ArrayList<>();
    private boolean running;

    Rounds(Key key) {
      this.key = key;
    }

    void start() {
      running = true;
      if (copy() != null || sightings.hasSeen(key) || !gathering.getFirst().held().isAbsent()) {
        versions.ask(new Round(this));
      } else {
        values.read(key, new Round(this));
      }
    }

    /** A hint, or an entry of any tenure. */
    private @Nullable Entry copy() {
      return tenancy.isClosed() ? null : entries.find(key);
    }

    void sending() {
      counters.add(Count.BACKUP_READS);
      closeRound();
    }

    private void closeRound() {
      sent.addAll(gathering);
      gathering.clear();
    }

    /** Says whether that answered every reader of the round, which is then over. */
    boolean confirm(Stamp stamp) {
      answerFromCopies(stamp.boundedVersion(), sinceNanos(stamp));
      boolean all = sent.isEmpty();
      if (all) {
        endRound();
      }
      return all;
    }

    private void answerFromCopies(Version version, long sinceNanos) {
      Stored whole = version.isAbsent() ? new Stored(version, null) : null;
      List<Reader> readers = takeSent();
      for (Reader reader : readers) {
        if (!version.isAbsent() && isConfirmed(reader.held(), version)) {
          reader.found(new Stored(version, Bytes.EMPTY), sinceNanos);
          continue;
        }
        whole = whole == null ? ownCopyOf(version) : whole;
        if (whole == null) {
          sent.add(reader);
        } else {
          reader.found(whole, sinceNanos);
        }
      }
    }

    /** S2: the age comes from an earlier sight of the same state, if there was one. */
    private long sinceNanos(Stamp stamp) {
      if (!stamp.present()) {
        return sightings.sinceNanos(key, key.length(), stamp, Fingerprint.EMPTY);
      }
      Entry copy = copy();
      return copy != null && copy.version().equals(stamp.version())
          ? copy.sinceNanos()
          : loop.clock().nanos();
    }

    private @Nullable Stored ownCopyOf(Version version) {
      Entry copy = copy();
      if (copy == null || !isConfirmed(copy.version(), version)) {
        return null;
      }
      copy.countUse();
      return new Stored(copy.version(), copy.copyValue());
    }

    void found(Stored stored) {
      long sinceNanos = sinceNanos(new Stamp(stored.value() != null, stored.version()));
      long ageNanos = Ages.of(loop.clock().nanos(), sinceNanos);
      hints.keep(key, stored, ageNanos);
      // With no stamp there is no bound. An owner's own would cover its write that is out (C12).
      Stored answer =
          stored.value() == null ? new Stored(Absence.upTo(Version.ABSENT), null) : stored;
      takeSent().forEach(reader -> reader.found(answer, sinceNanos));
      endRound();
    }

    void declined(Decline why) {
      if (sent.isEmpty()) {
        closeRound();
      }
      takeSent().forEach(reader -> reader.declined(why));
      endRound();
    }

    private List<Reader> takeSent() {
      List<Reader> taken = sent;
      sent = new ArrayList<>();
      return taken;
    }

    private void endRound() {
      running = false;
      if (gathering.isEmpty()) {
        byKey.remove(key);
      } else {
        start();
      }
    }
  }
}
