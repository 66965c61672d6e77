package dev.rangefence.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import dev.rangefence.protocol.map.CacheServer;
import dev.rangefence.raft.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A snapshot and a log entry as release 0.1.0 wrote them. */
final class Format1Test implements ControllerMachine.Observer {
  private static final String SNAPSHOT =
      "AQAAAAAAAAAAAAAAAAAAAAEAAAAAAAAAAQAAAAAAAAAAAAAAAAAAAAAAAAACAQEAAAAAAAAAAQdjYWNoZS0xAm0xAAAcIAAAAAAAAABNAAAAAWWgvAABAAAAAAAAAAAAAoAAAAAAAAAA//////////8AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAB//////////wAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=";
  private static final String JOIN = "AgdjYWNoZS0yAm0yAAAcIAAAAAAAAABOAAAAAWWgvAA=";

  @Test
  void bothOpen(@TempDir Path folder) throws IOException {
    ControllerMachine machine = new ControllerMachine(this);
    Files.write(folder.resolve("ledger"), Base64.getDecoder().decode(SNAPSHOT));
    machine.restore(folder);
    machine.apply(
        List.of(new Entry<>(4, machine.codec().decode(Base64.getDecoder().decode(JOIN)))));

    machine.state().checkInvariants();
    assertThat(machine.state().ranges().size()).isEqualTo(2);
    Duration term = Duration.ofSeconds(6);
    assertThat(machine.state().holders())
        .containsExactly(
            new LeaseHolder(
                new CacheServer(1, "cache-1", new Address("m1", 7200)), 77, term, true, false, 0),
            new LeaseHolder(
                new CacheServer(2, "cache-2", new Address("m2", 7200)), 78, term, false, false, 0));
  }

  @Override
  public void onLead() {}

  @Override
  public void onApplied(Effects effects) {}

  @Override
  public void onStepDown() {}
}
