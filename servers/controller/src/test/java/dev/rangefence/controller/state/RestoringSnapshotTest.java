package dev.rangefence.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RestoringSnapshotTest implements ControllerMachine.Observer {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSnapshotKeepsWhetherARestoreIsUnfinished(boolean on, @TempDir Path folder)
      throws IOException {
    ControllerMachine machine = new ControllerMachine(this);
    machine.state().apply(new Command.SetRestoring(on));
    machine.snapshot().writeTo(folder);
    machine.state().apply(new Command.SetRestoring(!on));

    machine.restore(folder);

    assertThat(machine.state().restoring()).isEqualTo(on);
  }

  @Test
  void aServerThatLostItsLeaseIsNotForgottenInASnapshot(@TempDir Path folder) throws IOException {
    ControllerMachine machine = new ControllerMachine(this);
    Command join = new Command.Join("a", new Address("a", 1), "", 1, Duration.ofSeconds(2));
    machine.state().apply(new Command.Expire(machine.state().apply(join).result));
    machine.snapshot().writeTo(folder);

    machine.restore(folder);

    assertThat(machine.state().strays().anyAfter(0)).isPresent();
    assertThat(machine.state().strays().anyAfter(1)).isEmpty();
  }

  @Override
  public void onLead() {}

  @Override
  public void onApplied(Effects effects) {}

  @Override
  public void onStepDown() {}
}
