package dev.rangefence.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Identity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's folder, held by one process at a time, and closed to other users. It is labelled with
 * its node and cluster at first use, so a mistyped path is refused before anything in it is opened.
 * The label also keeps the cluster's id, from when the node first learns it (I1).
 */
public final class DataFolder implements AutoCloseable {
  private static final String LABEL = "label";
  private static final String LOCK = "lock";
  private static final String CONTENTS = "state";
  private static final String CLUSTER_ID = "cluster-id";
  private static final String FORMAT = "1";
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");

  private final Path folder;
  private final FileChannel lock;
  private final Map<String, String> label = new LinkedHashMap<>();
  private @Nullable ClusterId cluster;

  private DataFolder(Path folder, FileChannel lock) {
    this.folder = folder;
    this.lock = lock;
  }

  public static DataFolder occupy(Path folder, Identity node) {
    try {
      Files.createDirectories(folder);
      requireOursOrEmpty(folder);
      DataFolder occupied =
          new DataFolder(folder, FileChannel.open(folder.resolve(LOCK), CREATE, WRITE));
      try {
        occupied.lockAndLabel(node);
      } catch (IOException | RuntimeException e) {
        occupied.close();
        throw e;
      }
      return occupied;
    } catch (IOException e) {
      throw new StartupException("cannot use the data folder " + folder + ": " + e, e);
    }
  }

  /** Occupies the folder of a storage node that is down, for a tool. It creates nothing. */
  public static DataFolder occupyForTool(Path folder) {
    Map<String, ConfigFile.Setting> found = readLabel(folder);
    ConfigFile.Setting cluster = found.get("cluster");
    ConfigFile.Setting name = found.get("name");
    if (cluster == null || name == null) {
      throw new IllegalArgumentException(folder + " is not the data folder of a node");
    }
    return occupy(folder, new Identity(cluster.value(), name.value(), Role.STORAGE));
  }

  private static void requireOursOrEmpty(Path folder) throws IOException {
    if (Files.exists(folder.resolve(LOCK)) || Files.exists(folder.resolve(LABEL))) {
      return;
    }
    try (Stream<Path> entries = Files.list(folder)) {
      // The root of a fresh file system has the first. A node whose folder was deleted under it
      // makes the second again.
      if (!entries.allMatch(entry -> entry.endsWith("lost+found") || isContents(entry))) {
        throw new StartupException(
            "the data folder " + folder + " holds other files: name an empty or new one");
      }
    }
  }

  private static boolean isContents(Path entry) {
    return entry.endsWith(CONTENTS) && Files.isDirectory(entry);
  }

  private void lockAndLabel(Identity node) throws IOException {
    if (lock.tryLock() == null) {
      throw new StartupException("another process is using the data folder " + folder);
    }
    label.put("format", FORMAT);
    label.put("cluster", node.cluster());
    label.put("role", node.role().label());
    label.put("name", node.name());
    Map<String, ConfigFile.Setting> found = readLabel(folder);
    found.forEach((what, setting) -> {
      String wanted = label.getOrDefault(what, setting.value());
      if (!wanted.equals(setting.value())) {
        throw new StartupException(
            "the data folder %s belongs to the %s '%s', but this node's is '%s'"
                .formatted(folder, what, setting.value(), wanted));
      }
    });
    cluster = idIn(found.get(CLUSTER_ID));
    if (cluster != null) {
      label.put(CLUSTER_ID, cluster.toString());
    }
    boolean wasEmpty = !Files.exists(contents());
    Files.createDirectories(contents());
    if (wasEmpty || !found.keySet().containsAll(label.keySet())) {
      // New, or damaged. The role checks its own data, and refills it from its peers if need be.
      // This write also makes a new folder of contents durable.
      ConfigFile.write(folder.resolve(LABEL), label);
    }
    closeToOthers();
  }

  /**
   * Only a folder's owner may change its mode, and a mount point may be another user's. The label
   * is always this user's, since nobody else's can be read.
   */
  private void closeToOthers() throws IOException {
    for (Path each : List.of(folder, contents())) {
      if (Files.getOwner(each).equals(Files.getOwner(folder.resolve(LABEL)))) {
        Files.setPosixFilePermissions(each, OWNER_ONLY);
      }
    }
  }

  /** A damaged id counts as none: the node then learns it again, as one from before ids does. */
  private static @Nullable ClusterId idIn(ConfigFile.@Nullable Setting setting) {
    try {
      return setting == null ? null : ClusterId.parse(setting.value());
    } catch (IllegalArgumentException damaged) {
      return null;
    }
  }

  /** Gives {@code affiliation} this folder's cluster id, or stores the one that it joins. */
  public void keepIdOf(Affiliation affiliation) {
    affiliation.keepOn(this::store, cluster);
  }

  /** Replaces the id. Only an operator may do that to a folder that has one (G16). */
  public void store(ClusterId id) {
    label.put(CLUSTER_ID, id.toString());
    try {
      ConfigFile.write(folder.resolve(LABEL), label);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write to the data folder " + folder, e);
    }
  }

  /** The cluster id that {@code folder} is labelled with, if any. It takes no lock. */
  public static Optional<ClusterId> clusterIdOf(Path folder) {
    return Optional.ofNullable(idIn(readLabel(folder).get(CLUSTER_ID)));
  }

  private static Map<String, ConfigFile.Setting> readLabel(Path folder) {
    try {
      return ConfigFile.read(folder.resolve(LABEL));
    } catch (IllegalArgumentException unreadable) {
      if (unreadable.getCause() instanceof AccessDeniedException denied) {
        throw new StartupException(
            "this user may not read %s. It must belong to the user who runs the node"
                .formatted(denied.getFile()),
            unreadable);
      }
      return Map.of();
    }
  }

  /** Where the role keeps its data. */
  public Path contents() {
    return folder.resolve(CONTENTS);
  }

  @Override
  public void close() {
    try {
      lock.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
