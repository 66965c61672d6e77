package dev.rangefence.cache.keys.reads;

import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.Reader;
import dev.rangefence.cache.keys.flow.StorageRead;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.core.Version;
import dev.rangefence.store.Stored;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One question to storage about a key that has no entry, shared by all who miss on it (C3). It asks
 * for the value, or for the version alone if a hint may turn out to be good (L9).
 *
 * <p>It is only made once the guard is in and while no write is out. Readers join it only until a
 * write is sent, so what it returns was current when each of them arrived, or is newer. That is
 * enough to answer them, but not to make an entry.
 */
public final class Fill implements StorageRead {
  private final KeyState state;
  private final List<Reader> readers = new ArrayList<>(2);
  private boolean overlapped;

  Fill(KeyState state) {
    this.state = state;
  }

  void join(Reader reader) {
    readers.add(reader);
  }

  /** A write to the key is about to be sent. */
  void overlap() {
    overlapped = true;
  }

  /** The rule of C3. */
  private boolean mayEnterCache() {
    return !overlapped && state.isTenureUnbroken();
  }

  @Override
  public long nanosLeft(long nowNanos) {
    return Reader.nanosLeft(readers, nowNanos);
  }

  @Override
  public void found(Stored stored) {
    // Past its lease, a tenure may look unbroken although another owner has just written the key.
    long sinceNanos =
        mayEnterCache() && state.isLeaseValid() ? state.unchangedSinceNanos() : state.nowNanos();
    if (mayEnterCache()) {
      // The first reader's use doesn't count, or every key that is read once would look wanted.
      state.cache(stored, sinceNanos, Math.clamp(readers.size() - 1, 0, Entry.MAX_USES));
    }
    if (stored.version().isAbsent()) {
      state.readFoundNothing();
    }
    state.fillEnded(this);
    state.answer(readers, stored, sinceNanos);
  }

  @Override
  public void declined(Decline why) {
    state.fillEnded(this);
    readers.forEach(reader -> reader.declined(why));
  }

  /** Takes storage's word on the hint: the key's version, or null if there was no answer. */
  public void checked(@Nullable Version version) {
    if (version != null && mayEnterCache()) {
      state.settleHint(version);
    }
    state.fillEnded(this);
    state.readAgain(readers);
  }
}
