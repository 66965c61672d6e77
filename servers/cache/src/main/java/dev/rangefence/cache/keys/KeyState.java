package dev.rangefence.cache.keys;

import dev.rangefence.cache.memory.Entry;
import dev.rangefence.cache.owner.Tenure;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Invariant;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.store.Stored;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What is going on with one key in one tenure. It exists only while something is, and only once the
 * tenure's guard is in. On the key's loop only.
 *
 * <p>The write at the head of the queue goes through these steps, and waits at any of them:
 *
 * <ol>
 *   <li>if it has a condition, the key's version is found, from the entry or from a fill (C7);
 *   <li>new read leases are blocked and the existing ones recalled, while hits go on (R2);
 *   <li>the entry is removed, and a {@link Commit} marks the key and goes to storage (C4).
 * </ol>
 *
 * <p>Nobody else can write while the tenure is unbroken, and this server writes only by step 3. So
 * an entry, which only a fill that no write overlapped or a commit's own result can make, equals
 * storage's latest commit for as long as it exists.
 */
final class KeyState {
  private final Shard shard;
  private final Key key;
  private final Tenure tenure;
  private final SequencedSet<PendingWrite> queue = new LinkedHashSet<>();
  private @Nullable Fill fill;
  private @Nullable Commit commit;

  /** Storage's version, kept here as well because the entry may be evicted, or may not fit. */
  private @Nullable Version known;

  private boolean waiting;
  private boolean leasesBlocked;
  private int usesBeforeWrite;

  KeyState(Shard shard, Key key, Tenure tenure) {
    this.shard = shard;
    this.key = key;
    this.tenure = tenure;
  }

  Key key() {
    return key;
  }

  boolean isIn(Tenure other) {
    return tenure.id() == other.id();
  }

  boolean isMarked() {
    return commit != null;
  }

  boolean isTenureUnbroken() {
    return !shard.isClosed() && tenure.isUnbroken(key.position());
  }

  /** The check of C1, for answers that had to wait. Ask after the value is in hand. */
  boolean mayAnswer() {
    return isTenureUnbroken() && tenure.lease().isValid();
  }

  /** Serves a reader for whom there is no entry. */
  void miss(Reader reader) {
    if (commit != null) {
      commit.join(reader);
    } else if (fill != null) {
      fill.join(reader);
    } else {
      Fill started = startFill();
      started.join(reader);
      shard.fills().read(key, started);
    }
  }

  /** Returns a fill that the caller must send. */
  Fill startFill() {
    Invariant.check(fill == null && commit == null, "a fill starts on a quiet key");
    fill = new Fill(this);
    return fill;
  }

  void fillEnded(Fill ended) {
    if (ended.equals(fill)) {
      fill = null;
    }
    advance();
  }

  void missedInVain() {
    shard.lister().missedInVain();
  }

  void cache(Stored stored, int uses) {
    shard.partition().put(key, stored.version(), stored.value(), tenure.id(), uses);
  }

  /** Turns the key's hint into an entry if storage has its version, and drops it if not (L9). */
  void settleHint(Version stored) {
    Entry hint = shard.entries().find(key);
    if (hint != null && hint.version().equals(stored)) {
      hint.setTenureId(tenure.id());
    } else {
      shard.partition().remove(key);
    }
  }

  void answer(List<Reader> readers, Stored stored) {
    if (readers.isEmpty() || mayAnswer()) {
      readers.forEach(reader -> reader.found(stored));
    } else {
      readAgain(readers);
    }
  }

  void readAgain(List<Reader> readers) {
    readers.forEach(reader -> shard.read(key, reader));
  }

  void enqueue(PendingWrite write) {
    write.waitIn(queue);
    advance();
  }

  void committed(Stored result, List<Reader> readers) {
    commit = null;
    known = result.version();
    if (isTenureUnbroken()) {
      cache(result, usesBeforeWrite);
    }
    if (queue.isEmpty()) {
      unblockLeases();
    }
    answer(readers, result);
    advance();
  }

  void commitFailed(List<Reader> readers) {
    commit = null;
    advance();
    readAgain(readers);
  }

  /** Takes the queued writes as far as they can go. It may be called at any time. */
  void advance() {
    if (!queue.isEmpty() && !mayAnswer()) {
      holdQueued();
    }
    while (commit == null && !waiting && !queue.isEmpty()) {
      step(queue.getFirst());
    }
    if (commit == null && !waiting) {
      unblockLeases();
      if (fill == null) {
        shard.forget(key, this);
      }
    }
  }

  private void step(PendingWrite head) {
    if (head.isOverdue()) {
      shard.refuse(queue.removeFirst(), Refusal.UNAVAILABLE);
      return;
    }
    if (head.isConditional()) {
      Version current = currentVersion();
      if (current == null) {
        fetchVersion();
        return;
      }
      if (!head.allows(current)) {
        reportConflict(current);
        return;
      }
    }
    if (leasesBlocked) {
      send();
    } else {
      recallLeases();
    }
  }

  private @Nullable Version currentVersion() {
    if (known == null && isTenureUnbroken()) {
      Entry entry = shard.find(key);
      known = entry == null ? null : entry.version();
    }
    return known;
  }

  /** No write is sent while this waits, so whatever it reads stays true. */
  private void fetchVersion() {
    waiting = true;
    miss(
        new Reader() {
          @Override
          public void found(Stored stored) {
            known = stored.version();
            resume();
          }

          @Override
          public void declined(Refusal why) {
            if (!queue.isEmpty()) {
              shard.refuse(queue.removeFirst(), why);
            }
            resume();
          }
        });
  }

  private void reportConflict(Version current) {
    if (mayAnswer()) {
      queue.removeFirst().reply(new Reply.Conflict(current));
    } else {
      holdQueued();
    }
  }

  private void recallLeases() {
    leasesBlocked = true;
    CompletableFuture<Void> recalled = shard.leases().block(key);
    if (!recalled.isDone()) {
      waiting = true;
      Futures.whenDone(recalled, shard.loop(), (_, _) -> resume());
    }
  }

  private void resume() {
    waiting = false;
    advance();
  }

  private void unblockLeases() {
    if (leasesBlocked) {
      leasesBlocked = false;
      shard.leases().unblock(key);
    }
  }

  /** Sends the head of the queue, together with the plain writes behind it (C5). */
  private void send() {
    List<Commit.Member> members = new ArrayList<>(1);
    do {
      Version version = shard.ownership().nextVersion(tenure, key.position());
      if (version == null) {
        break;
      }
      members.add(new Commit.Member(queue.removeFirst(), version));
    } while (!queue.isEmpty()
        && !queue.getFirst().isConditional()
        && !queue.getFirst().isOverdue());
    if (members.isEmpty()) {
      holdQueued();
      return;
    }
    shard.lister().willWrite(key);
    usesBeforeWrite = Math.max(usesBeforeWrite, shard.partition().remove(key));
    known = null;
    if (fill != null) {
      fill.overlap();
      fill = null;
    }
    commit = new Commit(shard, this, members);
    commit.start();
  }

  private void holdQueued() {
    while (!queue.isEmpty()) {
      shard.hold(queue.removeFirst());
    }
  }
}
