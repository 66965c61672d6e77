package dev.rangefence.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.raft.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableWriterTest {
  private static final int O_DSYNC = 0x1000;

  @TempDir Path folder;

  /** No test can cut the power to a disk's own cache, so this asks the kernel what it was told. */
  @Test
  void theKernelIsToldThatEachWriteMustBeDurable() throws IOException {
    Path file = Files.createFile(folder.resolve("segment")).toRealPath();
    byte[] block = new byte[Framing.BLOCK_BYTES];
    block[7] = 1;

    try (DurableWriter writer = new DurableWriter(file)) {
      writer.write(0, block.length, blocks -> blocks.put(block));

      assertThat(flagsOf(file)).singleElement().matches(flags -> (flags & O_DSYNC) != 0);
    }
    assertThat(file).hasBinaryContent(block);
  }

  private static List<Integer> flagsOf(Path file) throws IOException {
    List<Integer> flags = new ArrayList<>();
    for (Path descriptor : Folders.list(Path.of("/proc/self/fd"))) {
      if (isOpenTo(descriptor, file)) {
        Path info = Path.of("/proc/self/fdinfo").resolve(descriptor.getFileName());
        flags.add(Integer.parseInt(Files.readAllLines(info).get(1).split("\t", 2)[1], 8));
      }
    }
    return flags;
  }

  private static boolean isOpenTo(Path descriptor, Path file) {
    try {
      return Files.readSymbolicLink(descriptor).equals(file);
    } catch (IOException closedMeanwhile) {
      return false;
    }
  }
}
