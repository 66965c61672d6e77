package dev.rangefence.verify.scenario;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.cluster.ConnectOptions;
import dev.rangefence.verify.load.Recording;
import dev.rangefence.verify.load.Traffic;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine;

/**
 * The process of {@link OldClients}. It does what {@code verify record} does, on an older release's
 * classes. First it prints where its client's class came from, and the reading of the machine's
 * clock at which its history begins.
 */
final class OldClientsMain {
  private OldClientsMain() {}

  /** Takes the history's file, the controllers, the keys' prefix and the duration. */
  static void main(String[] arguments) throws IOException {
    Recording recording = new Recording(Path.of(arguments[0]));
    IO.println(RangefenceClient.class.getProtectionDomain().getCodeSource().getLocation());
    IO.println(recording.recorder().originNanos());
    recording.play(
        CommandLine.populateCommand(new ConnectOptions(), "--connect=" + arguments[1]),
        arguments[2],
        Traffic.USUAL,
        Duration.parse(arguments[3]));
  }
}
