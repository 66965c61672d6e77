package dev.rangefence.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ClosedSnapshotTest implements ControllerMachine.Observer {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSnapshotKeepsWhetherTheClusterIsClosed(boolean on, @TempDir Path folder)
      throws IOException {
    ControllerMachine machine = new ControllerMachine(this);
    machine.state().apply(new Command.SetClosed(on));
    machine.snapshot().writeTo(folder);
    machine.state().apply(new Command.SetClosed(!on));

    machine.restore(folder);

    assertThat(machine.state().closed()).isEqualTo(on);
  }

  @Override
  public void onLead() {}

  @Override
  public void onApplied(Effects effects) {}

  @Override
  public void onStepDown() {}
}
