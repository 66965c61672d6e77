package dev.rangefence.controller.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;

import dev.rangefence.controller.state.ControllerMachine.Stored;
import dev.rangefence.controller.state.ControllerMachine.Version2;
import dev.rangefence.controller.state.ControllerMachine.Version3;
import dev.rangefence.controller.state.ControllerMachine.Version4;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.link.ClusterVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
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

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void aSnapshotFromBeforeClustersHadVersionsIsRead(int format, @TempDir Path folder)
      throws IOException {
    ControllerMachine machine = new ControllerMachine(this);
    ControllerState old = machine.state();
    old.apply(new Command.SetSharder(true));
    Version2 two = new Version2(old.image(), old.database(), old.witnessState());
    Version3 three = new Version3(two, old.doubts().image(), old.drainedProcesses());
    Stored stored = List.of(two, three, new Version4(three)).get(format - 2);
    Files.write(folder.resolve("ledger"), Codec.of(Stored.class).encode(stored));

    machine.restore(folder);

    assertThat(machine.state().image())
        .isEqualTo(old.image())
        .isNotEqualTo(ControllerState.Image.EMPTY);
    assertThat(machine.state().closed()).isEqualTo(format == 4);
    assertThat(machine.state().version()).isEqualTo(ClusterVersion.V0_3);
  }

  @Override
  public void onLead() {}

  @Override
  public void onApplied(Effects effects) {}

  @Override
  public void onStepDown() {}
}
