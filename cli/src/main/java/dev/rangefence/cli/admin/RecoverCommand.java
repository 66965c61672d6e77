package dev.rangefence.cli.admin;

import dev.rangefence.cli.common.TargetedCommand;
import dev.rangefence.cli.local.FolderLock;
import dev.rangefence.cluster.LocalCluster;
import dev.rangefence.cluster.LocalNode;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.core.link.Role;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The controllers decide whether they need it, so it cannot harm a cluster that works. */
@Command(name = "recover", description = "Rebuild lost or restored controllers from storage.")
public final class RecoverCommand extends TargetedCommand {
  private static final Duration DIAGNOSIS_LIMIT = Duration.ofSeconds(30);
  private static final Duration LIMIT = Duration.ofMinutes(2);

  @Option(names = "--yes", description = "Do not ask.")
  private boolean yes;

  @Option(
      names = "--without-missing",
      description =
          "Go on without storage groups or PostgreSQL servers that do not answer. What only they"
              + " have is lost.")
  private boolean withoutMissing;

  @Override
  protected void run() throws IOException {
    target.requireNamed();
    if (target.isLocal()) {
      startControllers(target.local());
    }
    AdminClient admin = target.admin();
    boolean empty = admin.withTimeout(DIAGNOSIS_LIMIT).diagnose().join().empty();
    System.out.println(
        """
        The controllers are %s. Recovery will:
          - take the cluster's id, tablets, tokens, version and switches from storage, and change no key;
          - give a PostgreSQL database a new id if it is a loaded dump or at other hosts: then restart its
            cache servers and clients;
          - ask again before it gives up keys that storage has lost;
          - fence every former owner, and wait 13 s until every earlier lease has ended;
          - grant all ranges anew, so that cache servers start cold. Manual splits and the drains of storage nodes
            are forgotten.
        The controllers have lost their record of the latest writes. If storage has gone back in time too,
        as after a restore, its later writes cannot be checked: only a running node that saw them would notice.
        Make sure that no other controllers of this cluster are running.\
        """
            .formatted(empty ? "empty, but storage holds data" : "older than storage"));
    if (withoutMissing) {
      System.out.println(
          "On PostgreSQL, writes that only a server which does not answer has are lost for good.");
    }
    if (!confirmed()) {
      throw new CommandFailure(Exit.REFUSED, "nothing was changed; answer 'yes', or give --yes");
    }
    CompletableFuture<Void> recovering = recover(admin);
    StorageLosses losses = new StorageLosses(target.storage(), withoutMissing, this::confirmed);
    losses.settleDuring(recovering);
    // The request may have run out of time while a question was open.
    (losses.hasAsked() ? recover(admin) : recovering).join();
    Owners.await(admin);
    // The database may have been refused meanwhile, on the word of a cache server that rejoined.
    admin.recover().join();
    System.out.println("the controllers were rebuilt from storage" + losses.summary());
  }

  private CompletableFuture<Void> recover(AdminClient admin) {
    AdminClient patient = admin.withTimeout(LIMIT);
    return withoutMissing ? patient.recoverWithoutMissing() : patient.recover();
  }

  /** A local controller stays down after it has been wiped. */
  private void startControllers(LocalCluster cluster) throws IOException {
    List<LocalNode> controllers = cluster.nodes(Role.CONTROLLER);
    boolean othersRun = cluster.nodes().stream().anyMatch(LocalNode::isRunning);
    if (othersRun
        && 2 * controllers.stream().filter(LocalNode::isRunning).count() <= controllers.size()) {
      System.out.println("Starting the controllers that are down.");
      try (var _ = FolderLock.ofCluster(target.folder())) {
        cluster.startProxy();
        controllers.forEach(LocalNode::start);
      }
    }
  }

  private boolean confirmed() {
    if (yes) {
      return true;
    }
    String answer = IO.readln("Go on? [yes/no] ");
    return answer != null && List.of("y", "yes").contains(answer.strip().toLowerCase(Locale.ROOT));
  }
}
