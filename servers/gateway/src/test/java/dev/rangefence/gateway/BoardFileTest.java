package dev.rangefence.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class BoardFileTest {
  @TempDir Path folder;

  private static Path pathOf(BoardFile file) {
    return Path.of(file.name().split(":", 3)[2]);
  }

  @Test
  void everybodyMayReadItNobodyWriteItAndItEndsWithItsGateway() throws IOException {
    BoardFile file = BoardFile.createIn(folder, "tmpfs");
    Path path = pathOf(file);
    file.write(1, new byte[] {7});

    assertThat(path).hasBinaryContent(new byte[] {0, 7});
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
        .isEqualTo("r--r--r--");
    assertThat(file.name()).contains(":" + Files.getAttribute(path, "unix:ino") + ":");
    file.close();
    assertThat(file.name()).isNull();
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  @ExpectedToFail(
      value = "a board that is removed is never made again",
      withExceptions = AssertionError.class)
  void aRemovedFileIsMadeAgain() throws IOException {
    BoardFile file = BoardFile.createIn(folder, "tmpfs");
    try {
      Files.delete(pathOf(file));
      file.write(0, new byte[1]);

      assertThat(pathOf(file)).exists();
    } finally {
      file.close();
    }
  }

  @Test
  void aNewGatewayDeletesOnlyTheFilesOfKilledOnes() throws IOException {
    BoardFile running = BoardFile.createIn(folder, "tmpfs");
    running.write(0, new byte[1]);
    Path killed = Files.writeString(folder.resolve("rangefence-board-1"), "notices");
    Path other = Files.writeString(folder.resolve("other"), "data");

    BoardFile.createIn(folder, "tmpfs").close();

    assertThat(killed).doesNotExist();
    assertThat(other).exists();
    assertThat(pathOf(running)).exists();
    running.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"nfs", "nfs4", "cifs", "ceph", "9p", "virtiofs", "fuse.sshfs"})
  void aFolderThatAnotherHostMayShareIsLeftAlone(String fileSystem) throws IOException {
    Path ofAnotherHost = Files.writeString(folder.resolve("rangefence-board-1"), "notices");

    assertThatIOException()
        .isThrownBy(() -> BoardFile.createIn(folder, fileSystem))
        .withMessageStartingWith(folder + " is on " + fileSystem + ", ")
        .withMessageContaining("tmpfs");
    assertThat(folder.toFile().listFiles()).containsExactly(ofAnotherHost.toFile());
  }

  @Test
  void aGatewayWithNoBoardAnswersALeasedReadWithNoSubleases() {
    Rig rig = new Rig();
    String plain = rig.ask("RF.READ GET k");
    assertThat(rig.ask("RF.READ.SUBLET 0 GET k")).isEqualTo("*4|" + plain + "$-1|$-1|$-1|");
    assertThat(rig.ask("RF.READ.SUBLET -1 GET k")).startsWith("-ERR RF.READ.SUBLET begins with");
  }
}
