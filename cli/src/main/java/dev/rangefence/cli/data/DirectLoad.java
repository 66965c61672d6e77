package dev.rangefence.cli.data;

import dev.rangefence.cli.common.Target;
import dev.rangefence.cluster.ClusterAccess;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.internal.Compression;
import dev.rangefence.load.Contents;
import dev.rangefence.load.ReadBack;
import dev.rangefence.store.Page;
import dev.rangefence.store.directory.StorageOverview;
import dev.rangefence.store.load.Digest;
import dev.rangefence.store.load.LoadMessage;
import dev.rangefence.store.load.StorageLoad;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Writes a load's sorted keys straight to storage's leaders, and has those sum them up (I11). */
final class DirectLoad {
  /** Enough to keep a group's log busy. More would only keep the receipts waiting. */
  private static final int OPEN_BATCHES_PER_GROUP = 10;

  /** So that one is on its way while another is in the log, however many shares there are. */
  private static final int LEAST_BATCHES_PER_SHARE = 2;

  /** A batch with its copy in a link's buffer, at the size of the largest value. */
  private static final long HEAP_PER_BATCH_BYTES = 32 << 20;

  private final StorageLoad storage;
  private final LoadRoom room;

  /** Storage takes no more keys this way. */
  static final class Ended extends RuntimeException {}

  private DirectLoad(StorageLoad storage, LoadRoom room) {
    this.storage = storage;
    this.room = room;
  }

  /** Yields nothing on PostgreSQL. */
  static Optional<DirectLoad> into(Target target, Duration timeout, Share share) {
    StorageOverview overview = target.storage().overview().join();
    if (overview.groups().isEmpty() && overview.nodes().isEmpty()) {
      return Optional.empty();
    }
    ClusterAccess access = target.access();
    LoadRoom room =
        new LoadRoom(
            position -> overview.locate(position).map(it -> it.route().group()).orElse(0),
            Math.max(LEAST_BATCHES_PER_SHARE, Math.ceilDiv(OPEN_BATCHES_PER_GROUP, share.of())),
            Math.clamp(
                Runtime.getRuntime().maxMemory() / HEAP_PER_BATCH_BYTES, 1, Integer.MAX_VALUE));
    return Optional.of(
        new DirectLoad(
            new StorageLoad(access.network(), access.loop(), access.storage()::overview, timeout),
            room));
  }

  /** Makes {@code positions} hold exactly these keys. It sends none if they do already. */
  void fill(Interval positions, Load.Keys keys, boolean compression, Progress progress)
      throws IOException {
    Digest found = storage.digestOf(positions).join();
    if (found.keys() > 0) {
      Contents wanted = new Contents();
      keys.giveTo(wanted::add);
      if (wanted.digest().equals(found)) {
        progress.skip(found.keys());
        return;
      }
    }
    Digest written = add(keys, compression, progress);
    if (written.keys() > 0 || found.keys() > 0) {
      requireExactly(positions, written);
    }
  }

  /** Writes those of the keys that have no value yet. */
  Digest add(Load.Keys keys, boolean compression, Progress progress) throws IOException {
    Batches batches = new Batches(progress);
    keys.giveTo((key, value) -> {
      batches.digest = batches.digest.plus(Digest.of(key, value));
      batches.add(key, compression ? Compression.compress(value) : value);
    });
    batches.send();
    batches.awaitAllBut(0);
    return batches.digest;
  }

  void requireExactly(Interval positions, Digest wanted) {
    storage.digestOf(positions).thenCompose(found -> ReadBack.requireSame(found, wanted)).join();
  }

  /** Call it before any user's key is asked of a cache server, which would rely on the answer. */
  CompletableFuture<Void> end() {
    return storage.end();
  }

  private final class Batches {
    Digest digest = Digest.EMPTY;
    private final Progress progress;
    private final Queue<Sent> open = new ArrayDeque<>();
    private List<Change> batch = new ArrayList<>();
    private long bytes;
    private long valueBytes;

    private record Sent(CompletableFuture<Boolean> taken, int keys, long valueBytes) {}

    Batches(Progress progress) {
      this.progress = progress;
    }

    void add(Key key, Bytes value) {
      if (bytes + value.length() > Page.TARGET_BYTES || batch.size() == LoadMessage.MAX_KEYS) {
        send();
      }
      batch.add(new Change(key, value));
      bytes += key.length() + value.length();
      valueBytes += value.length();
    }

    void send() {
      if (batch.isEmpty()) {
        return;
      }
      CompletableFuture<Boolean> taken =
          room.enter(batch.getFirst().key().position(), () -> storage.put(batch));
      open.add(new Sent(taken, batch.size(), valueBytes));
      awaitAllBut(OPEN_BATCHES_PER_GROUP);
      batch = new ArrayList<>();
      bytes = 0;
      valueBytes = 0;
    }

    void awaitAllBut(int count) {
      while (!open.isEmpty() && (open.size() > count || open.element().taken().isDone())) {
        Sent sent = open.remove();
        if (!sent.taken().join()) {
          throw new Ended();
        }
        progress.add(sent.keys(), sent.valueBytes());
      }
    }
  }
}
