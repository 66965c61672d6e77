package dev.rangefence.cli.security;

import dev.rangefence.cluster.ClusterSpec;
import dev.rangefence.cluster.Keyring;
import dev.rangefence.core.link.Role;
import dev.rangefence.launcher.Exit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** On a folder that it made earlier, it renews the certificates and keeps authority and users. */
@Command(name = "certs", description = "Make, or renew, all the certificates of a cluster.")
public final class CertsCommand implements Callable<Integer> {
  @Parameters(paramLabel = "KEYRING", description = "The folder to make them in.")
  private Path folder;

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      description =
          "Names and IP addresses by which Redis clients, browsers and Prometheus reach"
              + " nodes, besides localhost. Wildcards such as *.example.com work (default: those"
              + " of the certificates that are renewed).")
  private List<String> hosts = List.of();

  @Option(names = "--valid-for", paramLabel = "TIME", description = "Their life (default: 730d).")
  private Duration life = Keyring.DEFAULT_LIFE;

  @Override
  public Integer call() throws IOException {
    for (String host : hosts) {
      if (!host.matches("(\\*\\.)?[\\w.-]+|[\\p{XDigit}:]*:\\p{XDigit}*:[\\p{XDigit}:.]*")) {
        throw new IllegalArgumentException("'" + host + "' is not a host name or an IP address");
      }
    }
    Keyring keyring = new Keyring(folder);
    keyring.issueCertificates(hosts, life);
    for (Role role : ClusterSpec.ROLES) {
      System.out.println("--tls for each " + role.label() + " node: " + keyring.of(role).path());
    }
    System.out.println("--credentials for commands: " + keyring.ofUser(Keyring.ADMIN).path());
    System.out.println("Keep " + folder.resolve("ca.key") + " off the cluster's machines.");
    return Exit.DONE;
  }
}
