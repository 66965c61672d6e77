package dev.rangefence.controller.witness;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.rangefence.core.link.ClusterId;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Controllers that have no id yet admit a link from any cluster. So they compare the id that the
 * caller's handshake named with storage's, before they act for it (I1).
 */
public final class MeantCluster {
  private MeantCluster() {}

  /** Says why these nodes are not cluster {@code meant}, if so. It fails like the survey. */
  public static CompletableFuture<Optional<String>> objection(
      ClusterId meant, StorageSurvey survey) {
    return survey
        .survey(null)
        .thenCompose(found -> {
          if (found.cluster() == null || (!found.used() && !meant.equals(found.cluster()))) {
            return completedFuture(
                Optional.of(
                    ("these nodes have no cluster, and so not cluster %s. Bring back its storage."
                            + " To make a new cluster here, connect to these controllers only, and"
                            + " give --cluster its name")
                        .formatted(meant)));
          } else if (!meant.equals(found.cluster())) {
            return completedFuture(
                Optional.of(
                    "storage here belongs to cluster %s, not to %s"
                        .formatted(found.cluster(), meant)));
          }
          return survey
              .isACopy()
              .thenApply(copy ->
                  Optional.of(
                          ("the database is a copy of cluster %s, and a recovery makes it a new"
                                  + " cluster. If you mean that, connect to these controllers only,"
                                  + " and give --cluster its name")
                              .formatted(meant))
                      .filter(_ -> copy && found.used()));
        });
  }
}
