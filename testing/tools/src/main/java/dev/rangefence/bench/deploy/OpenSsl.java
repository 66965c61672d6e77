package dev.rangefence.bench.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The OpenSSL of the peers' servers and of the floor. On recent processors the cipher of 3.0 is
 * five times slower than that of 3.5, or than Rangefence's, so an old one would flatter Rangefence.
 *
 * @param folder where it is installed, or null for the system's
 */
public record OpenSsl(@Nullable Path folder) {
  /** The one that Valkey brings along, as conda-forge's build does, or else the system's. */
  public static OpenSsl usual() {
    return new OpenSsl(
        Peers.find(Peers.VALKEY)
            .map(program -> program.resolveSibling("..").normalize())
            .filter(OpenSsl::isIn)
            .orElse(null));
  }

  public static boolean isIn(Path folder) {
    return Files.exists(folder.resolve("lib/libssl.so.3"));
  }

  /** The words to put before a command so that it loads this library. */
  List<String> prefix() {
    return folder == null ? List.of() : List.of("env", "LD_LIBRARY_PATH=" + folder.resolve("lib"));
  }

  List<String> compilerOptions() {
    return folder == null
        ? List.of()
        : List.of("-I" + folder.resolve("include"), "-L" + folder.resolve("lib"));
  }

  /** Its name and version, with a warning if it is a slow one. */
  public String describe() {
    try {
      String program = folder == null ? "openssl" : folder.resolve("bin/openssl").toString();
      Process process = new ProcessBuilder(program, "version").start();
      String name =
          new String(process.getInputStream().readAllBytes(), UTF_8)
              .strip()
              .replaceFirst("^(\\S+ \\S+).*", "$1");
      return name
          + (name.matches("OpenSSL (1\\.|3\\.[0-4]\\.).*")
              ? ", WHICH SLOWS THEM: see --openssl"
              : "");
    } catch (IOException noProgram) {
      return "an OpenSSL of unknown version";
    }
  }
}
