package dev.rangefence.controller.state;

import dev.rangefence.core.codec.Codec;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.raft.StateMachine.SnapshotWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * What the controllers remember of cache servers beside their leases. No command's outcome depends
 * on it, so replicas may differ here, and snapshots from before 0.4.1 have none of it.
 */
public final class ServerNotes {
  /** A lease that ran out, and when a controller applied that. */
  public record Expiry(CacheServer server, long wallMillis) {}

  /** As a snapshot holds them. */
  record Image(List<Long> barred, List<Expiry> expired) {}

  record Departures(int count) {}

  private static final String DEPARTURES_FILE = "departures";
  private static final Codec<Departures> DEPARTURES = Codec.of(Departures.class);

  /** The leases that were barred or fell behind, until they have passed their trial (L8, L14). */
  final Set<Long> barred = new TreeSet<>();

  private final Map<String, Expiry> expired = new LinkedHashMap<>();

  private int departures;

  ServerNotes() {}

  /** How many servers have stopped in good order since one last joined (L13). */
  public int departures() {
    return departures;
  }

  void forgetDepartures() {
    departures = 0;
  }

  /** Counts the leases that one command has begun and ended. */
  public void countDepartures(Effects effects) {
    int retired = effects.ended.size() - effects.expired.size();
    departures = effects.joined.isEmpty() ? departures + retired : 0;
  }

  public boolean isBarred(long lease) {
    return barred.contains(lease);
  }

  /** By the server's name. The caller keeps it up to date, since that takes a clock. */
  public Map<String, Expiry> expired() {
    return expired;
  }

  /** A file of its own, so that 0.5 can still read the snapshot. */
  SnapshotWriter departuresWriter() {
    byte[] bytes = DEPARTURES.encode(new Departures(departures));
    return folder -> Files.write(folder.resolve(DEPARTURES_FILE), bytes);
  }

  void restoreDepartures(Path folder) throws IOException {
    Path file = folder.resolve(DEPARTURES_FILE);
    if (Files.exists(file)) {
      departures = DEPARTURES.decode(Files.readAllBytes(file)).count();
    }
  }

  Image image() {
    return new Image(List.copyOf(barred), List.copyOf(expired.values()));
  }

  void restore(Image image) {
    barred.addAll(image.barred());
    image.expired().forEach(expiry -> expired.put(expiry.server().name(), expiry));
  }
}
