package dev.rangefence.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.rangefence.core.link.Affiliation;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Role;
import dev.rangefence.net.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
  private static final Identity OWNER = new Identity("prod", "storage-1", Role.STORAGE);

  @TempDir private Path folder;

  @Test
  void aFolderOpensOnlyForTheNodeThatFirstUsedIt() {
    DataFolder.occupy(folder, OWNER).close();
    assertThatThrownBy(
            () -> DataFolder.occupy(folder, new Identity("test", "storage-1", Role.STORAGE)))
        .hasMessageContainingAll("cluster 'prod'", "'test'");
    assertThatThrownBy(
            () -> DataFolder.occupy(folder, new Identity("prod", "storage-2", Role.STORAGE)))
        .hasMessageContaining("name 'storage-1'");
    DataFolder.occupy(folder, OWNER).close();
  }

  @Test
  void aDamagedLabelDoesNotKeepANodeDown() throws IOException {
    DataFolder.occupy(folder, OWNER).close();
    Files.write(folder.resolve("label"), new byte[] {-1, 0, -2});
    DataFolder.occupy(folder, OWNER).close();
    assertThat(folder.resolve("label")).content().contains("storage-1");
  }

  @Test
  void aFolderThatWasDeletedUnderItsNodeIsTakenAgain() throws IOException {
    Files.createDirectories(folder.resolve("state/group-1/data"));
    DataFolder.occupy(folder, OWNER).close();
    assertThat(folder.resolve("label")).content().contains("storage-1");
  }

  @Test
  void aLaterFormatIsRefusedWhateverElseItsLabelHolds() throws IOException {
    Files.writeString(folder.resolve("label"), "format = 2\n");
    assertThatThrownBy(() -> DataFolder.occupy(folder, OWNER)).hasMessageContaining("format '2'");
  }

  @Test
  void aFolderKeepsTheFirstClusterIdThatItsNodeLearns() {
    ClusterId first = new ClusterId(1, -1);
    try (DataFolder fresh = DataFolder.occupy(folder, OWNER)) {
      Affiliation affiliation = new Affiliation();
      fresh.keepIdOf(affiliation);
      assertThat(affiliation.join(first)).isTrue();
    }
    try (DataFolder reopened = DataFolder.occupy(folder, OWNER)) {
      Affiliation affiliation = new Affiliation();
      reopened.keepIdOf(affiliation);
      assertThat(affiliation.join(new ClusterId(2, 2))).isFalse();
      assertThat(affiliation.id()).isEqualTo(first);
    }
  }

  @Test
  void aNewFolderIsClosedToOtherUsers() throws IOException {
    assertPrivateOnceOccupied(folder.resolve("new"));
  }

  @Test
  void aFolderThatAnEarlierReleaseLeftOpenIsClosedToOtherUsers() throws IOException {
    DataFolder.occupy(folder, OWNER).close();
    for (Path open : List.of(folder, Files.createDirectories(folder.resolve("state")))) {
      Files.setPosixFilePermissions(open, PosixFilePermissions.fromString("rwxr-xr-x"));
    }

    assertPrivateOnceOccupied(folder);
  }

  /** Only their owner may change their modes, and a node may get in by its group. */
  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void anotherUsersFoldersKeepTheirModes() throws IOException {
    List<Path> shared = List.of(folder, Files.createDirectories(folder.resolve("state")));
    for (Path each : shared) {
      Files.setAttribute(each, "unix:uid", 4321);
      Files.setPosixFilePermissions(each, PosixFilePermissions.fromString("rwxrwx---"));
    }

    DataFolder.occupy(folder, OWNER).close();

    for (Path each : shared) {
      assertThat(modeOf(each)).isEqualTo("rwxrwx---");
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void aLabelThatRootReplacesIsStillTheNodes() throws IOException {
    DataFolder.occupy(folder, OWNER).close();
    Path label = Files.setAttribute(folder.resolve("label"), "unix:uid", 4321);

    try (DataFolder stopped = DataFolder.occupyForTool(folder)) {
      stopped.store(new ClusterId(1, -1));
    }

    assertThat(Files.getAttribute(label, "unix:uid")).isEqualTo(4321);
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void aGroupReadableFileThatRootReplacesIsStillThatGroups() throws IOException {
    Path file = Files.setAttribute(Files.createFile(folder.resolve("users")), "unix:gid", 4321);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));

    PrivateFiles.replace(file, "");

    assertThat(Files.getAttribute(file, "unix:gid")).isEqualTo(4321);
    assertThat(modeOf(file)).isEqualTo("rw-r-----");
  }

  /** The node runs without root's right to read everything. */
  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void aLabelThatTheNodeMayNotReadIsNotTakenForDamaged() throws IOException, InterruptedException {
    try (DataFolder stopped = DataFolder.occupy(folder, OWNER)) {
      stopped.store(new ClusterId(1, -1));
    }
    Files.setAttribute(folder.resolve("label"), "unix:uid", 4321);

    Process node =
        new ProcessBuilder(
                "setpriv",
                "--bounding-set=-all",
                "--inh-caps=-all",
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                Node.class.getName(),
                folder.toString())
            .start();
    List<String> said = node.errorReader().lines().toList();
    node.waitFor();

    assertThat(DataFolder.clusterIdOf(folder)).contains(new ClusterId(1, -1));
    assertThat(said).anyMatch(line -> line.contains("may not read"));
  }

  static final class Node {
    private Node() {}

    public static void main(String[] args) {
      DataFolder.occupy(Path.of(args[0]), OWNER).close();
    }
  }

  private static String modeOf(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }

  private static void assertPrivateOnceOccupied(Path root) throws IOException {
    try (DataFolder occupied = DataFolder.occupy(root, OWNER)) {
      for (Path each : List.of(root, occupied.contents())) {
        assertThat(modeOf(each)).isEqualTo("rwx------");
      }
    }
  }
}
