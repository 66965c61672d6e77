package dev.rangefence.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BoardFileTest {
  @TempDir Path folder;

  private static Path pathOf(BoardFile file) {
    return Path.of(file.name().split(":", 3)[2]);
  }

  @Test
  void everybodyMayReadItNobodyWriteItAndItEndsWithItsGateway() throws IOException {
    BoardFile file = BoardFile.createIn(folder);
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
  void aNewGatewayDeletesOnlyTheFilesOfKilledOnes() throws IOException {
    BoardFile running = BoardFile.createIn(folder);
    running.write(0, new byte[1]);
    Path killed = Files.writeString(folder.resolve("rangefence-board-1"), "notices");
    Path other = Files.writeString(folder.resolve("other"), "data");

    BoardFile.createIn(folder).close();

    assertThat(killed).doesNotExist();
    assertThat(other).exists();
    assertThat(pathOf(running)).exists();
    running.close();
  }

  @Test
  void aGatewayWithNoBoardAnswersALeasedReadWithNoSubleases() {
    Rig rig = new Rig();
    String plain = rig.ask("RF.READ GET k");
    assertThat(rig.ask("RF.READ.LEASED 0 GET k")).isEqualTo("*3|" + plain + "$-1|$-1|");
    assertThat(rig.ask("RF.READ.LEASED -1 GET k")).startsWith("-ERR RF.READ.LEASED begins with");
  }
}
