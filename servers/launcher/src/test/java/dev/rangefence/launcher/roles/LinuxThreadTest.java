package dev.rangefence.launcher.roles;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class LinuxThreadTest {
  @Test
  void aThreadIsConfinedToOneCoreAndFreedAgain() throws Exception {
    assumeTrue(LinuxThread.isSupported());
    try (ExecutorService own =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("confined").factory())) {
      Path self = own.submit(() -> Files.readSymbolicLink(Path.of("/proc/thread-self"))).get();
      LinuxThread thread = new LinuxThread(Long.parseLong(self.getFileName().toString()));
      BitSet all = thread.cores();
      BitSet last = new BitSet();
      last.set(all.length() - 1);

      assertThat(LinuxThread.all()).contains(thread);
      assertThat(thread.name()).isEqualTo("confined");
      assertThat(thread.confineTo(last)).isTrue();
      assertThat(thread.cores()).isEqualTo(last);
      assertThat(thread.confineTo(all)).isTrue();
      assertThat(thread.cores()).isEqualTo(all);
    }
  }
}
