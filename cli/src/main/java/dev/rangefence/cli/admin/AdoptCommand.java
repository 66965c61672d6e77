package dev.rangefence.cli.admin;

import dev.rangefence.cli.common.TargetedCommand;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** It asks no question, since a promotion hook runs it, and it never gives up a commit. */
@Command(
    name = "adopt",
    description = "Use this host of a PostgreSQL store as its primary, after a promotion.")
public final class AdoptCommand extends TargetedCommand {
  @Parameters(paramLabel = "HOST", description = "HOST or HOST:PORT, as in the store's address.")
  private String host;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "1m",
      description =
          "How long to wait for the controllers, and until they use it (default:"
              + " ${DEFAULT-VALUE}).")
  private Duration timeout;

  @Override
  protected void run() {
    target.awaitAdmin(timeout).adopt(host).join();
    System.out.println("adopted " + host);
  }
}
