package dev.rangefence.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LastAddressesTest {
  @TempDir Path folder;

  @Test
  void aNodeIsAStrayOnlyIfItRemembersOtherAddresses() throws IOException {
    assertThat(startWith("a:1,b:1").mayBeTheGivenOnes()).isTrue();

    startWith("a:1,b:1").noteClusterAtWork();

    assertThat(startWith("b:1,c:1").mayBeTheGivenOnes()).isTrue();
    assertThat(startWith("c:1,d:1").mayBeTheGivenOnes()).isFalse();
  }

  private LastAddresses startWith(String controllers) throws IOException {
    return new LastAddresses(folder, Address.parseList(controllers));
  }
}
