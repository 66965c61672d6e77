package dev.rangefence.acceptance;

import dev.rangefence.postgres.LocalPostgres;
import dev.rangefence.testkit.Installed;
import dev.rangefence.verify.front.FrontRun;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Every episode of {@code verify front}, once. CI repeats some on the newest PostgreSQL. */
@Tag("scenarios")
class VerifyFrontIT {
  @Test
  void noReadIsStaleOrTornAndNoCommitFails() {
    String episodes =
        System.getenv("ON_NEWEST_POSTGRES") == null
            ? String.join(",", FrontRun.EPISODES)
            : "stall,bulk,killed-relay,detach,promotion";
    verifyFront("--episode", episodes).exits(0);
  }

  static Cli.Result verifyFront(String... flags) {
    Installed.require(LocalPostgres.available(), "PostgreSQL");
    Installed.require(Files.isExecutable(Path.of("/usr/sbin/pgbouncer")), "PgBouncer");
    Path out = Cli.SCENARIOS.resolve("front");
    List<Object> words =
        new ArrayList<>(List.of("verify", "front", "--short", "--seed", 1, "--out", out));
    words.addAll(List.of(flags));
    Cli.Result result = Cli.rangefence().run(words.toArray());
    IO.println(result.err() + result.out());
    return result;
  }
}
