package dev.rangefence.cli.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.rangefence.cli.backup.Manifest.Checksummed;
import dev.rangefence.cli.backup.Manifest.Part;
import dev.rangefence.raft.Folders;
import dev.rangefence.store.backup.ClusterView;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Numbered backups, a folder each. A backup is whole once it has its manifest, which is written
 * last. Until then a draft, and the notes of the offered view, name what is there, so that the next
 * run need not fetch it again.
 */
final class BackupFolder {
  private static final String MANIFEST = "manifest.json";
  private static final String DRAFT = "draft.json";
  private static final String TICKET = "view.json";
  private static final String LOCK = "lock";
  private static final String WRITER = "writer";
  private static final String UNDER_WAY = "under-way.lock";
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(
              DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
              DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private final Path root;

  /** What {@link #occupy} wrote, if this came from there. */
  private final @Nullable String writer;

  BackupFolder(Path root) {
    this(root, null);
  }

  private BackupFolder(Path root, @Nullable String writer) {
    this.root = root;
    this.writer = writer;
  }

  static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** Makes the folder if need be, and keeps other backups out until the result is closed. */
  FileChannel lock() throws IOException {
    if (Files.notExists(root)) {
      Path parent = Folders.create(Objects.requireNonNull(root.toAbsolutePath().getParent()));
      Files.createDirectories(
          root, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      Folders.sync(parent);
    }
    FileChannel lock = FileChannel.open(root.resolve(LOCK), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another backup is being written to " + root);
    }
    return lock;
  }

  /**
   * Returns the folder for the one process that writes drafts and manifests, and fences off the one
   * before it, which may run on after a network's file system has taken its lock away.
   *
   * <p>A writer checks its lock between making a temporary file and renaming it, and the next one
   * deletes those files before it reads anything. So no draft or manifest appears after that. It
   * also checks between listing leftovers and deleting them, and spares what its draft names. So it
   * deletes nothing that the next one has written or builds on.
   */
  BackupFolder occupy() throws IOException {
    String id = UUID.randomUUID().toString();
    Files.writeString(root.resolve(WRITER), id, CREATE, WRITE); // In place: the disk may be full.
    for (int number : numbers()) {
      if (!isWhole(number)) {
        for (Path file : Folders.list(folderOf(number))) {
          if (file.toString().endsWith(".new")) {
            Files.deleteIfExists(file);
          }
        }
      }
    }
    return new BackupFolder(root, id);
  }

  private void requireOccupy() throws IOException {
    if (writer != null && !writer.equals(Files.readString(root.resolve(WRITER)))) {
      throw new IOException("another process has finished or taken over the backup in " + root);
    }
  }

  /** Has {@link #isUnderWay} say so in other processes, until the result is closed. */
  FileChannel announce() throws IOException {
    FileChannel sign = FileChannel.open(root.resolve(UNDER_WAY), CREATE, WRITE);
    sign.lock();
    return sign;
  }

  /** It tries a lock of its own, since trying that of {@link #lock} could keep a backup out. */
  boolean isUnderWay() throws IOException {
    try (FileChannel sign = FileChannel.open(root.resolve(UNDER_WAY))) {
      return sign.tryLock(0, 1, true) == null;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** In rising order, whole or not. */
  List<Integer> numbers() throws IOException {
    return Folders.list(root).stream()
        .filter(Files::isDirectory)
        .map(path -> path.getFileName().toString())
        .filter(name -> name.matches("[0-9]{6}"))
        .map(Integer::valueOf)
        .sorted()
        .toList();
  }

  boolean isWhole(int number) {
    return Files.exists(folderOf(number).resolve(MANIFEST));
  }

  Optional<Manifest> manifest(int number) throws IOException {
    return read(folderOf(number).resolve(MANIFEST));
  }

  /** The last whole backup that passes {@code test}. A damaged manifest passes none. */
  Optional<Integer> lastWhole(Predicate<Manifest> test) throws IOException {
    for (int number : numbers().reversed()) {
      try {
        if (manifest(number).filter(test).isPresent()) {
          return Optional.of(number);
        }
      } catch (DamagedBackup damage) {
        System.err.println("passing over backup " + number + ", since " + damage.getMessage());
      }
    }
    return Optional.empty();
  }

  /** Lets {@code cluster} add the backup after {@code last}, since it is restored from here. */
  void noteRestored(String cluster, int last) throws IOException {
    Folders.sync(Files.write(restoredNote(cluster, last), new byte[0]));
    Folders.sync(folderOf(last));
  }

  /**
   * A restore takes the last backup. So one of another cluster, which may be empty or half
   * restored, must not come after the ones that are needed.
   */
  void requireToBelongTo(String cluster) throws IOException {
    Integer last = lastWhole(_ -> true).orElse(null);
    if (last != null
        && !manifest(last).orElseThrow().clusterId().equals(cluster)
        && Files.notExists(restoredNote(cluster, last))) {
      throw new IOException(
          ("backup %d in %s is another cluster's, and no restore from it has finished in this one."
                  + " Restore it first, or name a new folder")
              .formatted(last, root));
    }
  }

  private Path restoredNote(String cluster, int last) {
    return folderOf(last).resolve("restored-into-" + cluster);
  }

  Optional<Manifest> draft(int number) throws IOException {
    return read(folderOf(number).resolve(DRAFT));
  }

  void saveDraft(int number, Manifest draft) throws IOException {
    write(number, DRAFT, draft);
  }

  /** Byte N of it stands for part N. A process must open it only once. */
  FileChannel openPartLocks() throws IOException {
    return FileChannel.open(root.resolve("parts." + LOCK), CREATE, WRITE);
  }

  void offerView(int number, ClusterView.Ticket ticket) throws IOException {
    write(number, TICKET, ticket);
  }

  void withdrawView(int number) throws IOException {
    Files.deleteIfExists(folderOf(number).resolve(TICKET));
  }

  Optional<ClusterView.Ticket> offeredView(int number) throws IOException {
    try {
      byte[] text = Files.readAllBytes(folderOf(number).resolve(TICKET));
      return Optional.of(JSON.readValue(text, ClusterView.Ticket.class));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** Hands a part that a helper has copied to the process that keeps the view. */
  void savePart(int number, long view, int index, Part part) throws IOException {
    write(number, partName(view, index), part);
  }

  Optional<Part> savedPart(int number, long view, int index) throws IOException {
    Path file = folderOf(number).resolve(partName(view, index));
    return Files.exists(file)
        ? Optional.of(JSON.treeToValue(addDefaults(JSON.readTree(file.toFile())), Part.class))
        : Optional.empty();
  }

  private static String partName(long view, int index) {
    return String.format(Locale.ROOT, "%03d-%x.part", index, view);
  }

  void finish(int number, Manifest manifest) throws IOException {
    saveDraft(number, manifest); // The notes go next.
    withdrawView(number);
    deleteLeftovers(number, manifest);
    for (Manifest.Layer layer : manifest.layers()) {
      checkSize(layer.keys());
      checkSize(layer.values());
    }
    write(number, MANIFEST, manifest);
    Files.deleteIfExists(folderOf(number).resolve(DRAFT));
  }

  /** Deletes an unfinished backup's layers that neither {@code manifest} nor its draft names. */
  void deleteLeftovers(int number, Manifest manifest) throws IOException {
    if (!Files.exists(folderOf(number))) {
      return;
    } else if (isWhole(number)) {
      throw new IOException("another process has finished backup " + number + " in " + root);
    }
    List<Path> needed =
        Stream.concat(manifest.layers().stream(), layersOfDraft(number).stream())
            .flatMap(layer -> List.of(layer.keys(), layer.values()).stream())
            .map(file -> root.resolve(file.file()))
            .toList();
    List<Path> files = Folders.list(folderOf(number));
    requireOccupy();
    for (Path file : files) {
      if (file.toString().matches(".*\\.(keys|values|part|new)") && !needed.contains(file)) {
        Files.deleteIfExists(file);
      }
    }
  }

  private List<Manifest.Layer> layersOfDraft(int number) throws IOException {
    try {
      return draft(number).map(Manifest::layers).orElse(List.of());
    } catch (DamagedBackup _) {
      return List.of(); // No run builds on it.
    }
  }

  /**
   * The start of the names of a layer's files. It is random, since a process that has lost its
   * locks, as one that was cut off from a network's file system has, may still write under its own.
   */
  String newLayerName(int number, int part) {
    return String.format(
        Locale.ROOT, "%06d/%03d-%d", number, part, RANDOM.nextLong(Long.MAX_VALUE));
  }

  Path resolve(String file) throws DamagedBackup {
    if (!file.matches("[0-9]{6}/[0-9]+-[0-9]+\\.(keys|values)")) {
      throw new DamagedBackup(root, "has a manifest that names a file outside it");
    }
    return root.resolve(file);
  }

  void checkSize(Checksummed file) throws IOException {
    Path path = resolve(file.file());
    if (!Files.isRegularFile(path)) {
      throw new DamagedBackup(path, "is missing");
    } else if (Files.size(path) != file.bytes()) {
      throw new DamagedBackup(path, "has " + Files.size(path) + " bytes, not " + file.bytes());
    }
  }

  void checkContent(Checksummed file) throws IOException {
    checkSize(file);
    MessageDigest digest = newDigest();
    try (InputStream in =
        new DigestInputStream(Files.newInputStream(resolve(file.file())), digest)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
    if (!HexFormat.of().formatHex(digest.digest()).equals(file.sha256())) {
      throw new DamagedBackup(resolve(file.file()), "does not match its checksum");
    }
  }

  @Override
  public String toString() {
    return root.toString();
  }

  private Path folderOf(int number) {
    return root.resolve(String.format(Locale.ROOT, "%06d", number));
  }

  private static Optional<Manifest> read(Path file) throws IOException {
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    try {
      JsonNode tree = JSON.readTree(file.toFile());
      if (!(tree instanceof ObjectNode fields)) {
        throw new DamagedBackup(file, "is not a manifest");
      } else if (tree.path("format").asInt() > Manifest.FORMAT) {
        throw new IOException(file + " is in a later format than this release reads");
      } else if (tree.path("format").asInt() != 2 && !fields.has("missing")) {
        fields.putArray("missing");
      }
      fields.path("parts").forEach(BackupFolder::addDefaults);
      return Optional.of(JSON.treeToValue(tree, Manifest.class));
    } catch (JsonProcessingException e) {
      throw new DamagedBackup(file, "is not a manifest", e);
    }
  }

  private static JsonNode addDefaults(JsonNode part) {
    return part instanceof ObjectNode fields && !fields.has("compressed")
        ? fields.put("compressed", false)
        : part;
  }

  private void write(int number, String name, Object content) throws IOException {
    Path folder = folderOf(number);
    Folders.create(folder);
    Path next = folder.resolve(name + "." + RANDOM.nextLong(Long.MAX_VALUE) + ".new");
    Folders.sync(Files.write(next, JSON.writeValueAsBytes(content)));
    Folders.sync(folder); // The layers' names must last before anything refers to them.
    requireOccupy();
    Folders.rename(next, folder.resolve(name));
  }
}
