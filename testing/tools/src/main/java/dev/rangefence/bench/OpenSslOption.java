package dev.rangefence.bench;

import static dev.rangefence.bench.BenchCommand.require;

import dev.rangefence.bench.deploy.OpenSsl;
import dev.rangefence.bench.deploy.Peers;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which OpenSSL the peers' servers and the floor encrypt with. */
final class OpenSslOption {
  @Option(
      names = "--openssl",
      paramLabel = "DIR",
      description =
          "Where bin/, include/ and lib/ of OpenSSL 3.5 or later are, for the peers and the floor."
              + " Default: where valkey-server is installed, if it brings one, or else the"
              + " system's.")
  @Nullable Path folder;

  void validate() {
    require(
        folder == null || OpenSsl.isIn(folder), "--openssl: " + folder + " has no lib/libssl.so.3");
  }

  OpenSsl get() {
    return folder == null ? OpenSsl.usual() : new OpenSsl(folder.toAbsolutePath());
  }

  Peers.Tls forPeers(boolean wanted) {
    return new Peers.Tls(wanted, get());
  }
}
