package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.raft.Folders;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.admission.Boot;
import dev.rangefence.raft.admission.DiskState;
import dev.rangefence.raft.admission.Roster;
import dev.rangefence.raft.admission.RosterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Opens three folders that a release with disk format 2 wrote: 40 lines, in snapshots and logs, of
 * which the third folder lacks the last five.
 */
@Execution(ExecutionMode.CONCURRENT)
class FormerReleaseTest {
  private static final List<String> LINES =
      IntStream.rangeClosed(1, 40).mapToObj(i -> "line " + i).toList();

  @TempDir Path root;

  @Test
  void itsFoldersOpenWholeAndTwoOfThemCarryOn() throws IOException {
    unpack(root, "");
    try (TestGroup group = open()) {
      assertThat(group.nodes).allSatisfy(it -> assertThat(it.diary.lines).isEqualTo(LINES));
      group.nodes.forEach(TestNode::kill);
      group.nodes.get(1).startOnTheSamePort();
      group.nodes.get(2).startOnTheSamePort();
      group.write(5, 10);
      group.awaitAgreement();
    }
  }

  @Test
  void anUpgradeThatStoppedHalfwayGoesOn() throws IOException {
    unpack(root, "");
    open().close();
    Folders.delete(root.resolve("node-3"));
    unpack(root, "node-3/");
    Files.writeString(root.resolve("node-3/diary/ledger.new"), "half of a roster");

    try (TestGroup group = open()) {
      group.write(5, 10);
      group.awaitAgreement();
    }
  }

  @Test
  void itsBootCountsAndAddressesAreKept() throws IOException {
    unpack(root, "node-1/");
    Roster.Image image =
        new RosterFile(root.resolve("node-1/diary"))
            .readAs(new Member("node-1", Address.loopback(1)));

    assertThat(image.disk()).isEqualTo(DiskState.INTACT);
    assertThat(image.boots())
        .containsExactly(new Boot("node-1", 2), new Boot("node-2", 1), new Boot("node-3", 1));
    assertThat(image.peers()).map(Member::name).containsExactly("node-2", "node-3");
  }

  private TestGroup open() throws IOException {
    return new TestGroup(root, 3, RaftSettings.defaults(), Diary::new, LINES);
  }

  private static void unpack(Path into, String prefix) throws IOException {
    try (ZipInputStream zip =
        new ZipInputStream(FormerReleaseTest.class.getResourceAsStream("/format-2.zip"))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        if (entry.getName().startsWith(prefix)) {
          Path file = into.resolve(entry.getName());
          Files.createDirectories(file.getParent());
          Files.copy(zip, file);
        }
      }
    }
  }
}
