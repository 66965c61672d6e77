package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.raft.admission.Roster;
import dev.rangefence.raft.disk.NoRoomException;
import dev.rangefence.raft.snapshot.Download;
import dev.rangefence.raft.snapshot.Manifest;
import dev.rangefence.raft.snapshot.Shelf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Shows a {@link Shelf} to JRaft. JRaft decides when a snapshot is loaded or sent, but never
 * touches its files: the parts of these types that would are unsupported.
 */
final class SnapshotAdapter implements SnapshotStorage {
  private static final Logger LOG = System.getLogger(SnapshotAdapter.class.getName());
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(30);

  private final String group;
  private final Shelf shelf;
  private final CopySource source;
  private final Roster roster;
  private final NodeContext context;
  private final Consumer<Throwable> faults;

  SnapshotAdapter(
      String group,
      Shelf shelf,
      CopySource source,
      Roster roster,
      NodeContext context,
      Consumer<Throwable> faults) {
    this.faults = faults;
    this.group = group;
    this.shelf = shelf;
    this.source = source;
    this.roster = roster;
    this.context = context;
  }

  static SnapshotMeta metaOf(Manifest snapshot) {
    try {
      return SnapshotMeta.parseFrom(Raw.array(snapshot.raftState()));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String uriOf(String owner, Manifest snapshot) {
    return owner + "/" + snapshot.index();
  }

  @Override
  public SnapshotWriter create() {
    return new Writer();
  }

  @Override
  public @Nullable SnapshotReader open() {
    return shelf.lend().map(Reader::new).orElse(null);
  }

  @Override
  public @Nullable SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
    String[] peerAndIndex = uri.split("/", 2);
    return roster
        .addresses()
        .find(peerAndIndex[0])
        .map(peer -> {
          Download download =
              new Download(
                  group,
                  Long.parseLong(peerAndIndex[1]),
                  shelf,
                  request -> context.snapshotPeers().call(peer.address(), request, CHUNK_TIMEOUT),
                  context.copies(),
                  context.disk());
          Copier copier = new Copier(peer.name(), download);
          copier.start();
          return copier;
        })
        .orElse(null);
  }

  @Override
  public SnapshotReader copyFrom(String uri, SnapshotCopierOptions options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean setFilterBeforeCopyRemote() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setSnapshotThrottle(SnapshotThrottle throttle) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean init(Void none) {
    return true;
  }

  @Override
  public void shutdown() {}

  /** Keeps one snapshot on the shelf until it is closed. */
  final class Reader extends SnapshotReader {
    final Manifest manifest;
    private boolean closed;

    Reader(Manifest manifest) {
      this.manifest = manifest;
    }

    @Override
    public SnapshotMeta load() {
      return metaOf(manifest);
    }

    @Override
    public String generateURIForCopy() {
      return uriOf(context.self().name(), manifest);
    }

    @Override
    public synchronized void close() {
      if (!closed) {
        closed = true;
        shelf.takeBack(manifest);
      }
    }

    @Override
    public String getPath() {
      return shelf.filesOf(manifest).toString();
    }

    @Override
    public Set<String> listFiles() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Message getFileMeta(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean init(Void none) {
      return true;
    }

    @Override
    public void shutdown() {}
  }

  /** Only carries JRaft's part of a new snapshot to {@link MachineDriver}, which stores it. */
  private static final class Writer extends SnapshotWriter {
    @Override
    public boolean saveMeta(SnapshotMeta meta) {
      return true;
    }

    @Override
    public void close() {}

    @Override
    public void close(boolean keepDataOnError) {}

    @Override
    public boolean addFile(String name, Message meta) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean removeFile(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public String getPath() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Set<String> listFiles() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Message getFileMeta(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean init(Void none) {
      return true;
    }

    @Override
    public void shutdown() {}
  }

  /** Its status is set by the download alone, so that it is good exactly if the shelf changed. */
  private final class Copier extends SnapshotCopier {
    private final String peer;
    private final Download download;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    Copier(String peer, Download download) {
      this.peer = peer;
      this.download = download;
    }

    @Override
    public void start() {
      context
          .workers()
          .execute(() -> {
            try {
              download.run(work -> source.fetched(peer, work));
              source.forget();
              LOG.log(Level.INFO, "group {0}: copied a snapshot from {1}", group, peer);
            } catch (IOException | RuntimeException e) {
              LOG.log(Level.WARNING, "group {0}: copying a snapshot failed: {1}", group, e);
              setError(RaftError.EAGAIN, "%s", e);
              if (!download.isCancelled()) {
                source.failed();
              }
              if (e instanceof NoRoomException) {
                faults.accept(e);
              }
            } finally {
              ended.complete(null);
            }
          });
    }

    @Override
    public void cancel() {
      download.cancel();
    }

    @Override
    public void join() {
      ended.join();
    }

    @Override
    public @Nullable SnapshotReader getReader() {
      Reader reader = isOk() ? shelf.latest().map(Reader::new).orElse(null) : null;
      if (reader != null) {
        reader.closed = true; // It holds no loan, since JRaft never closes this one.
      }
      return reader;
    }

    @Override
    public void close() {}
  }
}
