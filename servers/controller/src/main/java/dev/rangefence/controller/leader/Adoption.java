package dev.rangefence.controller.leader;

import dev.rangefence.control.admin.AdminMessage;
import dev.rangefence.controller.state.ControllerState;
import dev.rangefence.store.Store;
import dev.rangefence.store.history.CommitLevel;
import dev.rangefence.store.history.RestorableStore;
import dev.rangefence.store.history.Sighting;
import java.util.concurrent.CompletableFuture;

/**
 * Passes on the operator's word that a host is the primary (H6). The host keeps that word, and is
 * then examined like any other instance. The command repeats its request until the host is in use.
 */
public final class Adoption {
  private Adoption() {}

  /**
   * @param working if the controllers await a command instead, they admit nothing, and the word is
   *     left for later
   */
  public static CompletableFuture<AdminMessage> of(
      String host, Store store, ControllerState state, boolean working) {
    if (!(store instanceof RestorableStore database)) {
      return CompletableFuture.completedFuture(
          new AdminMessage.Refused("this cluster does not keep its data in PostgreSQL"));
    }
    CommitLevel wanted = state.database().level();
    return database
        .adopt(host, wanted)
        .thenApply(seen ->
            switch (seen) {
              case Sighting.Unfit(String why) -> new AdminMessage.Refused(why);
              case Sighting.Unreachable(String why, _) ->
                  new AdminMessage.NotYet(host + " cannot be adopted: " + why, false);
              case Sighting.Instance found
                  when !working || database.gate().isAdmitted(found.id()) ->
                  new AdminMessage.Done();
              case Sighting.Instance found when found.inLifeOf(wanted).objection(wanted) != null ->
                  new AdminMessage.Refused(
                      host
                          + " is adopted, but lacks acknowledged commits, so it is not used. To"
                          + " give those up, stop any other primary, and run 'rangefence"
                          + " accept-loss'");
              case Sighting.Instance _ ->
                  new AdminMessage.NotYet(
                      host
                          + " is adopted, but not yet in use"
                          + database.gate().problem().map(why -> ": " + why).orElse(""),
                      true);
            });
  }
}
