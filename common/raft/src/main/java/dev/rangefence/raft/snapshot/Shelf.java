package dev.rangefence.raft.snapshot;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.raft.Folders;
import dev.rangefence.raft.LogPoint;
import dev.rangefence.raft.disk.CheckedFile;
import dev.rangefence.raft.disk.DamagedException;
import dev.rangefence.raft.disk.FileCheck;
import dev.rangefence.raft.disk.Shrinker;
import dev.rangefence.raft.snapshot.Manifest.Part;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A replica's snapshots: the latest, and any older ones that a peer is still copying.
 *
 * <p>A snapshot is put together in {@code draft}, synced file by file, and then renamed to its
 * index. So a folder with a number for a name is complete, whenever the power fails.
 */
public final class Shelf {
  private static final Codec<Manifest> CODEC = Codec.of(Manifest.class);
  private static final String FILES = "files";
  private static final int READ_BYTES = 256 << 10;

  /** Reading all of a large state would slow each restart. The {@link Scrubber} does the rest. */
  private static final long CHECKED_AT_START_BYTES = 256L << 20;

  private static final long IDLE_LOAN_NANOS = Duration.ofSeconds(30).toNanos();

  private final Path folder;
  private final FileCheck fileCheck;
  private final List<Manifest> lent = new CopyOnWriteArrayList<>();
  private final Map<Manifest, Long> lastAskedNanos =
      new ConcurrentSkipListMap<>(Comparator.comparingLong(Manifest::index));
  private volatile @Nullable Manifest latest;

  /** Finds the latest snapshot, and checks it. */
  public Shelf(Path folder, FileCheck fileCheck) throws IOException {
    this.fileCheck = fileCheck;
    this.folder = Folders.create(folder);
    Optional<Long> newest = storedIndexes().stream().max(Long::compare);
    if (newest.isPresent()) {
      Path home = homeOf(newest.get());
      Manifest manifest =
          manifestIn(home).read().orElseThrow(() -> new DamagedException(home, "no manifest"));
      long checkedBytes = 0;
      for (Part part : manifest.parts()) {
        Path file = home.resolve(FILES).resolve(part.name());
        checkedBytes += part.bytes();
        if (checkedBytes <= CHECKED_AT_START_BYTES || !isShared(file)) {
          checkSum(part, file);
        } else {
          checkSize(part, file);
        }
      }
      latest = manifest;
    }
    tidy();
  }

  public Optional<Manifest> latest() {
    return Optional.ofNullable(latest);
  }

  public Path filesOf(Manifest snapshot) {
    return homeOf(snapshot.index()).resolve(FILES);
  }

  /** Returns an empty folder for the next snapshot's files. There is one draft at a time. */
  public Path newDraft() throws IOException {
    Folders.delete(draft());
    return Files.createDirectories(draft().resolve(FILES));
  }

  /** Makes the draft, which a machine has filled, the latest snapshot. */
  public void publish(LogPoint point, long commandIndex, Bytes raftState) throws IOException {
    Map<String, Part> earlier = new HashMap<>();
    latest().ifPresent(it -> it.parts().forEach(part -> earlier.put(part.name(), part)));
    List<Part> parts = new ArrayList<>();
    for (Path file : Folders.list(draft().resolve(FILES))) {
      parts.add(describe(file, earlier));
    }
    Manifest before = latest;
    store(new Manifest(point, commandIndex, raftState, parts));
    if (before != null && !isWanted(before.index())) {
      Shrinker.shrink(
          Folders.list(filesOf(before)).stream().filter(file -> !isShared(file)).toList());
    }
    tidy();
  }

  /** Makes the draft the latest snapshot. Its files must be synced already. */
  void publish(Manifest manifest) throws IOException {
    store(manifest);
    tidy();
  }

  private void store(Manifest manifest) throws IOException {
    if (latest == null || manifest.index() > latest.index()) {
      Folders.sync(draft().resolve(FILES));
      manifestIn(draft()).write(manifest);
      Folders.rename(draft(), homeOf(manifest.index()));
      latest = manifest;
    }
    // The copy is complete, or else the replica has gone on by its log and has no use for it.
    Folders.delete(incoming());
  }

  /** Keeps the latest snapshot on disk until it is {@linkplain #takeBack taken back}. */
  public synchronized Optional<Manifest> lend() {
    Optional<Manifest> snapshot = latest();
    snapshot.ifPresent(lent::add);
    return snapshot;
  }

  /**
   * Lends the latest snapshot to a peer that will not say when it is done, but only stop asking.
   */
  public synchronized Optional<Manifest> lendWhileAsked() {
    Optional<Manifest> snapshot = latest();
    snapshot.ifPresent(it -> lastAskedNanos.put(it, System.nanoTime()));
    return snapshot;
  }

  public void takeBack(Manifest snapshot) {
    lent.remove(snapshot);
  }

  public boolean anyLent() {
    return allLent().findAny().isPresent();
  }

  /** Like {@link #findLent}, for a peer that is asking. */
  Optional<Manifest> renewLoan(long index) {
    Optional<Manifest> snapshot = findLent(index);
    snapshot.ifPresent(it -> lastAskedNanos.replace(it, System.nanoTime()));
    return snapshot;
  }

  Optional<Manifest> findLent(long index) {
    return allLent().filter(snapshot -> snapshot.index() == index).findFirst();
  }

  private Stream<Manifest> allLent() {
    lastAskedNanos.values().removeIf(asked -> System.nanoTime() - asked > IDLE_LOAN_NANOS);
    return Stream.concat(lent.stream(), lastAskedNanos.keySet().stream());
  }

  /** What deleting the replica's folder, in which the shelf lies, would free. */
  long replicaBytes() throws IOException {
    Map<Object, Long> bytesByFile = new HashMap<>();
    Files.walkFileTree(
        folder.resolve(".."),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path path, BasicFileAttributes file) {
            bytesByFile.put(file.fileKey(), file.size()); // Links to one file count once.
            return FileVisitResult.CONTINUE;
          }
        });
    return bytesByFile.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Where files wait that were fetched for a snapshot that is not complete yet. */
  Path incoming() {
    return folder.resolve("incoming");
  }

  /** Deletes the draft and every snapshot that is neither the latest nor lent. */
  public void tidy() throws IOException {
    Folders.delete(draft());
    for (long index : storedIndexes()) {
      if (!isWanted(index)) {
        Folders.delete(homeOf(index));
      }
    }
  }

  /** How much of the latest snapshot the machine holds no link to. */
  public long unsharedBytes() {
    Manifest snapshot = latest;
    return snapshot == null
        ? 0
        : snapshot.parts().stream()
            .filter(part -> !isShared(filesOf(snapshot).resolve(part.name())))
            .mapToLong(Part::bytes)
            .sum();
  }

  /** Checks {@code part} if the latest snapshot has it, and says whether it has. */
  boolean checkIfLatest(Part part) throws IOException {
    Manifest snapshot = latest;
    if (snapshot == null || !snapshot.parts().contains(part)) {
      return false;
    }
    try {
      check(part, filesOf(snapshot).resolve(part.name()));
      return true;
    } catch (IOException e) {
      if (snapshot.equals(latest)) {
        throw e;
      }
      return checkIfLatest(part); // The folder may have been deleted meanwhile.
    }
  }

  /** Earlier releases summed whatever the disk held, so a right sum alone proves too little. */
  void check(Part part, Path file) throws IOException {
    checkSum(part, file);
    fileCheck.verify(part.name(), file);
  }

  private static void checkSum(Part part, Path file) throws IOException {
    checkSize(part, file);
    if (checksum(file) != part.checksum()) {
      throw new DamagedException(file, "its checksum is wrong");
    }
  }

  /** Whether the machine holds a link to {@code file}, and so checks it whenever it reads it. */
  private static boolean isShared(Path file) {
    try {
      return (int) Files.getAttribute(file, "unix:nlink") > 1;
    } catch (IOException missing) {
      return false;
    }
  }

  private static void checkSize(Part part, Path file) throws IOException {
    if (!Files.exists(file) || Files.size(file) != part.bytes()) {
      throw new DamagedException(file, "it is missing or of the wrong size");
    }
  }

  private synchronized boolean isWanted(long index) {
    return findLent(index).isPresent() || latest().filter(it -> it.index() == index).isPresent();
  }

  private List<Long> storedIndexes() throws IOException {
    return Folders.list(folder).stream()
        .map(path -> path.getFileName().toString())
        .filter(name -> name.matches("\\d{1,18}"))
        .map(Long::valueOf)
        .toList();
  }

  /** A file that the latest snapshot links to as well was synced and summed when it was new. */
  private Part describe(Path file, Map<String, Part> earlier) throws IOException {
    String name = file.getFileName().toString();
    Part known = earlier.get(name);
    if (known != null && latest != null && Files.isSameFile(file, filesOf(latest).resolve(name))) {
      return known;
    }
    Folders.sync(file);
    // In this order, damage from before the sum is found now, and damage from after it by the sum.
    Part part = new Part(name, Files.size(file), checksum(file));
    fileCheck.verify(name, file);
    return part;
  }

  private static long checksum(Path file) throws IOException {
    CRC32C crc = new CRC32C();
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(file)) {
      ByteBuffer block = arena.allocate(READ_BYTES).asByteBuffer();
      while (channel.read(block.clear()) >= 0) {
        crc.update(block.flip());
      }
    }
    return crc.getValue();
  }

  private static CheckedFile<Manifest> manifestIn(Path home) {
    return new CheckedFile<>(home.resolve("manifest"), CODEC);
  }

  private Path homeOf(long index) {
    return folder.resolve(Long.toString(index));
  }

  private Path draft() {
    return folder.resolve("draft");
  }
}
