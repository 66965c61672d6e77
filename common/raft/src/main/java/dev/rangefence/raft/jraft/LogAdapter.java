package dev.rangefence.raft.jraft;

import static java.util.Objects.requireNonNullElse;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import com.alipay.sofa.jraft.entity.codec.v2.V2Encoder;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import dev.rangefence.raft.log.LogRecord;
import dev.rangefence.raft.log.SegmentLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shows a {@link SegmentLog} to JRaft. It keeps the newest entries in memory, because JRaft reads a
 * whole entry whenever it wants its term: for each append, heartbeat and barrier.
 */
final class LogAdapter implements LogStorage, ReadAhead.Source {
  private static final long RECENT_BYTES = 2 << 20;
  private static final int RECENT_ENTRIES = 1024;

  /** More than a follower that keeps up is behind by, and little enough to read without harm. */
  private static final int WARM_BYTES = 4 << 20;

  private interface Change {
    void run() throws IOException;
  }

  private final SegmentLog log;
  private final Vitals vitals;
  private final VoterProgress progress;
  private final List<LogEntry> configurations;
  private final NavigableMap<Long, LogEntry> recent = new TreeMap<>();
  private long recentBytes;
  private volatile @Nullable LogEntry lastRead;
  private volatile List<String> storedMembers = List.of();

  LogAdapter(SegmentLog log, Vitals vitals, VoterProgress progress) throws IOException {
    this.log = log;
    this.vitals = vitals;
    this.progress = progress;
    this.configurations = log.controlRecords().stream().map(LogAdapter::toEntry).toList();
    configurations.forEach(this::noteMembers);
  }

  /** All whom the last configuration on disk names, in both halves if it is a joint one. */
  List<String> storedMembers() {
    return storedMembers;
  }

  @Override
  public boolean init(LogStorageOptions options) {
    for (LogEntry entry : configurations) {
      Configuration before =
          entry.getOldPeers() == null
              ? new Configuration()
              : new Configuration(entry.getOldPeers());
      options
          .getConfigurationManager()
          .add(new ConfigurationEntry(entry.getId(), new Configuration(entry.getPeers()), before));
    }
    return true;
  }

  @Override
  public long getFirstLogIndex() {
    return log.firstIndex();
  }

  @Override
  public long getLastLogIndex() {
    return log.lastIndex();
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    LogEntry entry = recall(index);
    try {
      return entry != null ? entry : read(index);
    } catch (IOException e) {
      vitals.fail(e);
      return null;
    }
  }

  /** While a follower is away, each heartbeat and barrier asks for the last entry that it had. */
  private @Nullable LogEntry read(long index) throws IOException {
    LogEntry entry = lastRead;
    LogId id = log.pointAt(index).map(now -> new LogId(index, now.term())).orElse(null);
    if (entry == null || !entry.getId().equals(id)) {
      entry = log.read(index).map(LogAdapter::toEntry).orElse(null);
      lastRead = entry;
    }
    return entry;
  }

  @Override
  public boolean mayBeCold(long index) {
    return log.isFollowedBy(index, WARM_BYTES);
  }

  @Override
  public long preload(long index, long bytes) {
    try {
      return log.preload(index, bytes);
    } catch (IOException e) {
      return index; // The file was dropped meanwhile, or JRaft's own read will report the fault.
    }
  }

  @Override
  @Deprecated
  public long getTerm(long index) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    List<LogRecord> batch = new ArrayList<>(entries.size());
    for (LogEntry entry : entries) {
      batch.add(toRecord(entry));
    }
    if (!attempt(() -> log.append(batch))) {
      return 0;
    }
    vitals.logLimit.take(SegmentLog.overheadBytes(batch));
    remember(entries);
    entries.forEach(this::noteMembers);
    progress.storedHere(log.last());
    return entries.size();
  }

  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    return attempt(() -> log.dropBefore(firstIndexKept));
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    forget();
    log.dropAfter(lastIndexKept);
    return true;
  }

  @Override
  public boolean reset(long nextLogIndex) {
    forget();
    storedMembers = List.of();
    return attempt(() -> log.restartAt(nextLogIndex));
  }

  @Override
  public void shutdown() {}

  private boolean attempt(Change change) {
    vitals.writing.start();
    try {
      change.run();
      return true;
    } catch (IOException e) {
      vitals.fail(e);
      return false;
    } finally {
      vitals.writing.stop();
    }
  }

  private void noteMembers(LogEntry entry) {
    if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
      storedMembers =
          Stream.of(entry.getPeers(), requireNonNullElse(entry.getOldPeers(), List.<PeerId>of()))
              .flatMap(List::stream)
              .map(PeerId::getIp)
              .toList();
      progress.setLogged(storedMembers);
    }
  }

  private synchronized @Nullable LogEntry recall(long index) {
    return recent.get(index);
  }

  private synchronized void remember(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      recent.put(entry.getId().getIndex(), entry);
      recentBytes += entry.getData().remaining();
    }
    while (recent.size() > RECENT_ENTRIES || (recent.size() > 1 && recentBytes > RECENT_BYTES)) {
      Map.Entry<Long, LogEntry> oldest = recent.pollFirstEntry();
      recentBytes -= oldest.getValue().getData().remaining();
    }
  }

  private synchronized void forget() {
    recent.clear();
    recentBytes = 0;
  }

  private static LogRecord toRecord(LogEntry entry) {
    boolean control = entry.getType() != EntryType.ENTRY_TYPE_DATA;
    ByteBuffer data = control ? ByteBuffer.wrap(V2Encoder.INSTANCE.encode(entry)) : entry.getData();
    return new LogRecord(entry.getId().getIndex(), entry.getId().getTerm(), control, data);
  }

  private static LogEntry toEntry(LogRecord record) {
    if (record.control()) {
      byte[] bytes = new byte[record.data().remaining()];
      record.data().get(0, bytes);
      return V2Decoder.INSTANCE.decode(bytes);
    }
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(record.index(), record.term()));
    entry.setData(record.data());
    return entry;
  }
}
