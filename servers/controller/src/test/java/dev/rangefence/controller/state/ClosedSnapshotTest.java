package dev.rangefence.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.link.ClusterVersion;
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSnapshotKeepsTheClustersVersionBesideThat(boolean on, @TempDir Path folder)
      throws IOException {
    ControllerMachine machine = new ControllerMachine(this);
    machine.state().apply(new Command.SetClosed(on));
    machine.state().apply(new Command.RaiseVersion(ClusterVersion.V0_4));
    machine.snapshot().writeTo(folder);
    machine.open(folder);

    machine.restore(folder);

    assertThat(machine.state().closed()).isEqualTo(on);
    assertThat(machine.state().version()).isEqualTo(ClusterVersion.V0_4);
  }

  @Override
  public void onLead() {}

  @Override
  public void onApplied(Effects effects) {}

  @Override
  public void onStepDown() {}
}
