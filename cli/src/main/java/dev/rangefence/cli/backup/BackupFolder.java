package dev.rangefence.cli.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.rangefence.cli.backup.Manifest.Checksummed;
import dev.rangefence.cli.common.Share;
import dev.rangefence.raft.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Numbered backups, a folder each. A backup is whole once it has its manifest, which is written
 * last. Until then a draft names what is there, so that the next run need not fetch it again.
 */
final class BackupFolder {
  private static final String MANIFEST = "manifest.json";
  private static final String DRAFT = "draft.json";
  private static final String RESTORED = "restored-into";
  private static final String LOST = "lost";
  private static final String LOCK = "lock";
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(
              DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES,
              DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private final Path root;

  BackupFolder(Path root) {
    this.root = root;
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
      Files.createDirectories(
          root, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
    FileChannel lock = FileChannel.open(root.resolve(LOCK), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("another backup is being written to " + root);
    }
    return lock;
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

  /** The number of the last whole backup that is {@code wanted}. It skips damaged manifests. */
  Optional<Integer> lastWhole(Predicate<Manifest> wanted) throws IOException {
    for (int number : numbers().reversed()) {
      try {
        if (manifest(number).filter(wanted).isPresent()) {
          return Optional.of(number);
        }
      } catch (DamagedBackup _) {
        // Whoever needs that very backup reports the damage.
      }
    }
    return Optional.empty();
  }

  /** Once {@code cluster} has every share of one of these backups, it may add to them. */
  void noteRestoreInto(String cluster, int number, Share share) throws IOException {
    List<Path> notes =
        IntStream.rangeClosed(1, share.of())
            .mapToObj(each -> "%s-%s-%s".formatted(RESTORED, cluster, new Share(each, share.of())))
            .map(folderOf(number)::resolve)
            .toList();
    Files.writeString(notes.get(share.number() - 1), "");
    if (notes.stream().allMatch(Files::exists)) {
      Folders.sync(Files.writeString(root.resolve(RESTORED), cluster));
      Folders.sync(root);
      for (Path note : notes) {
        Files.deleteIfExists(note);
      }
    }
  }

  /**
   * Whether a backup of {@code cluster} may become the last one here. That of a cluster which was
   * rebuilt, and is still empty or half restored, would hide the backups that it needs.
   */
  boolean isOpenTo(String cluster) throws IOException {
    Path restored = root.resolve(RESTORED);
    return lastWhole(_ -> true).equals(lastWhole(last -> last.clusterId().equals(cluster)))
        || (Files.exists(restored) && Files.readString(restored).equals(cluster));
  }

  /** Notes what storage had lost when the backup was taken. Empty means nothing. */
  void noteLoss(int number, String lost) throws IOException {
    Path note = folderOf(number).resolve(LOST);
    if (lost.isEmpty()) {
      Files.deleteIfExists(note);
    } else {
      Folders.sync(Files.writeString(note, lost));
    }
  }

  /** Tells the operator if the backup is not all of one instant, and returns whether that is so. */
  boolean warnOfLoss(int number) throws IOException {
    Path note = folderOf(number).resolve(LOST);
    boolean lost = Files.exists(note);
    if (lost) {
      System.err.printf(
          "storage had lost %s, when backup %d was taken. It has those keys as this folder had them"
              + " before, if it had any%n",
          Files.readString(note), number);
    }
    return lost;
  }

  Optional<Manifest> draft(int number) throws IOException {
    return read(folderOf(number).resolve(DRAFT));
  }

  void saveDraft(int number, Manifest draft) throws IOException {
    write(number, DRAFT, draft);
  }

  /** A note among the processes of an unfinished backup. One that a crash has torn is none. */
  <T> Optional<T> note(int number, String name, Class<T> type) throws IOException {
    try {
      return Optional.of(JSON.readValue(Files.readAllBytes(noteFile(number, name)), type));
    } catch (NoSuchFileException | JsonProcessingException _) {
      return Optional.empty();
    }
  }

  void saveNote(int number, String name, Object note) throws IOException {
    Path next = Files.write(noteFile(number, name + "-new"), JSON.writeValueAsBytes(note));
    Files.move(next, noteFile(number, name), StandardCopyOption.ATOMIC_MOVE);
  }

  /** A process claims a part by locking the byte of that index, which its death unlocks. */
  FileChannel claims() throws IOException {
    return FileChannel.open(root.resolve("claims"), CREATE, WRITE);
  }

  private Path noteFile(int number, String name) {
    return folderOf(number).resolve(name + ".note");
  }

  /** Also deletes what failed attempts at this backup have left. */
  void finish(int number, Manifest manifest) throws IOException {
    List<Path> needed =
        manifest.layers().stream()
            .flatMap(layer -> List.of(layer.keys(), layer.values()).stream())
            .map(file -> root.resolve(file.file()))
            .toList();
    for (Path file : Folders.list(folderOf(number))) {
      if (file.toString().matches(".*\\.(keys|values|note)") && !needed.contains(file)) {
        Files.delete(file);
      }
    }
    write(number, MANIFEST, manifest);
    Files.deleteIfExists(folderOf(number).resolve(DRAFT));
  }

  /** The start of the names of a layer's files, which no earlier attempt has used. */
  String newLayerName(int number, int part) {
    String name;
    int attempt = 0;
    do {
      attempt++;
      name = String.format(Locale.ROOT, "%06d/%03d-%d", number, part, attempt);
    } while (Files.exists(root.resolve(name + ".keys")));
    return name;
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
      if (!tree.isObject()) {
        throw new DamagedBackup(file, "is not a manifest");
      } else if (tree.path("format").asInt() > Manifest.FORMAT) {
        throw new IOException(file + " is in a later format than this release reads");
      }
      return Optional.of(JSON.treeToValue(tree, Manifest.class));
    } catch (JsonProcessingException e) {
      throw new DamagedBackup(file, "is not a manifest", e);
    }
  }

  private void write(int number, String name, Manifest manifest) throws IOException {
    Path folder = folderOf(number);
    Folders.create(folder);
    Path next = folder.resolve(name + ".new");
    Folders.sync(Files.write(next, JSON.writeValueAsBytes(manifest)));
    Folders.sync(folder); // The layers' names must last before anything refers to them.
    Folders.rename(next, folder.resolve(name));
  }
}
