package dev.rangefence.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whoever keeps a database's password out of the flags must not get storage nodes in its place. */
class StoreFromEnvironmentIT {
  @Test
  void clusterUpTakesTheStoreFromTheEnvironment(@TempDir Path folder) {
    Cli.rangefence()
        .with("RANGEFENCE_STORE", "jdbc:postgresql://127.0.0.1/catalog")
        .run("cluster", "up", "--dir", folder, "--storage", 1)
        .fails(2, "RANGEFENCE_STORE", "no storage nodes");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void clusterUpTakesNoPasswordInAFlag(@TempDir Path folder) {
    String url = "jdbc:postgresql://127.0.0.1:1/catalog?password=x";
    for (String flag : List.of("--store=" + url, "--set=cache.store=" + url)) {
      Cli.rangefence().run("cluster", "up", "--dir", folder, flag).fails(2, "can read a flag");
    }
    assertThat(folder).isEmptyDirectory();
  }
}
