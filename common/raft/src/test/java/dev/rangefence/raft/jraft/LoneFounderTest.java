package dev.rangefence.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** G9 for a replica that was once its group's only voter, and so could elect itself unasked. */
@Execution(ExecutionMode.CONCURRENT)
class LoneFounderTest {
  @TempDir Path root;

  private interface Mishap {
    void strike(TestNode founder, Path diskFromWhenItWasAlone) throws IOException;
  }

  @Test
  void itDoesNotFoundTheGroupAgainAfterDamage() throws IOException {
    afterTheGroupHasGrown((founder, disk) -> {
      Files.write(founder.file("data/vote"), new byte[20]);
    });
  }

  @Test
  void itDoesNotFoundTheGroupAgainAfterAWipe() throws IOException {
    afterTheGroupHasGrown((founder, disk) -> founder.wipe());
  }

  @Test
  void itDoesNotLeadFromABackupOfWhenItWasAlone() throws IOException {
    afterTheGroupHasGrown(TestNode::rollBackTo);
  }

  private void afterTheGroupHasGrown(Mishap mishap) throws IOException {
    try (TestGroup group = new TestGroup(root, 1, RaftSettings.defaults(), Diary::new)) {
      TestNode founder = group.leader();
      group.write(3, 10);
      founder.kill();
      Path disk = founder.backUp();
      founder.start();
      for (int i = 0; i < 2; i++) {
        TestNode joiner = group.newNode();
        joiner.open(List.of());
        group.await("a new voter", () -> group.leader().on(it -> it.add(joiner.member)).join());
      }
      group.awaitAgreement();
      founder.kill();
      group.write(3, 10);

      mishap.strike(founder, disk);
      founder.frozen = true;
      founder.startOnTheSamePort();
      group.await("it to wait", () -> !founder.trouble().equals("starting"));
      group.write(3, 10);
      founder.frozen = false;
      group.await("it to catch up", () -> founder.diary.lines.containsAll(group.acknowledged));
      assertThat(founder.diary.leads).hasValue(0);

      group.write(3, 10);
      group.awaitAgreement();
    }
  }
}
