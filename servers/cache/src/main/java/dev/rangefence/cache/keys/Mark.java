package dev.rangefence.cache.keys;

import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.protocol.Trace;
import dev.rangefence.store.Stored;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Says that a {@link Commit} of one key is out (C4), and keeps the readers that wait for it. */
final class Mark {
  private final Shard shard;
  private final Key key;
  private final Set<Reader> readers = new LinkedHashSet<>();
  private boolean stalled;

  Mark(Shard shard, Key key) {
    this.shard = shard;
    this.key = key;
  }

  void join(Reader reader) {
    reader.waitsFor(Trace.Wait.WRITE);
    readers.add(reader);
    if (stalled) {
      askStorage(reader);
    }
  }

  /** From now on its readers ask storage as well, and take whichever answer comes first (C5). */
  void stall() {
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
              public void found(Stored stored, long sinceNanos) {
                if (readers.remove(reader)) {
                  reader.found(stored, sinceNanos);
                }
              }

              @Override
              public void declined(Decline why) {
                if (readers.remove(reader)) {
                  reader.declined(why);
                }
              }
            });
  }

  List<Reader> takeReaders() {
    List<Reader> taken = List.copyOf(readers);
    readers.clear();
    return taken;
  }
}
