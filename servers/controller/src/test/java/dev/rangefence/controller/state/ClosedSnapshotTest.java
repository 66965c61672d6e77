package dev.rangefence.controller.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;

import dev.rangefence.core.link.ClusterVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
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

  @Test
  void aBitThatFlipsBeforeASnapshotIsSummedIsNoticed(@TempDir Path folder) throws IOException {
    ControllerMachine machine = new ControllerMachine(this);
    machine.state().apply(new Command.RaiseVersion(ClusterVersion.V0_4));
    machine.snapshot().writeTo(folder);
    Path file = folder.resolve("ledger");
    byte[] open = Files.readAllBytes(file);
    machine.state().apply(new Command.SetClosed(true));
    machine.snapshot().writeTo(folder);
    byte[] closed = Files.readAllBytes(file);
    closed[Arrays.mismatch(open, closed)] ^= 1;
    Files.write(file, closed);

    assertThatException().isThrownBy(() -> machine.restore(folder));
  }

  @Override
  public void onLead() {}

  @Override
  public void onApplied(Effects effects) {}

  @Override
  public void onStepDown() {}
}
