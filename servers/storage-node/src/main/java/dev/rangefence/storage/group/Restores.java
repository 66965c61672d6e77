package dev.rangefence.storage.group;

import dev.rangefence.core.Token;
import dev.rangefence.storage.tablet.Command;
import dev.rangefence.storage.tablet.Guards;
import dev.rangefence.storage.tablet.RecordCopy;
import dev.rangefence.store.backup.BackupMessage;
import dev.rangefence.store.directory.StorageAdminException;
import dev.rangefence.store.directory.TabletRoute;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes in a lost tablet from a backup, by the same steps as a tablet from another group (G15). */
final class Restores {
  /** The leader then asks the controllers for a floor, above every token that was ever issued. */
  private static final Guards.Image NO_GUARDS =
      new Guards.Image(List.of(), Token.NONE, Token.NONE, true);

  private Restores() {}

  static CompletableFuture<BackupMessage> carryOut(
      BackupMessage.Restore step, GroupLeadership term) {
    return term.commit(commandFor(step))
        .handle((_, failure) -> {
          if (failure == null) {
            return new BackupMessage.Done();
          }
          StorageAdminException cause = StorageAdminException.in(failure);
          return new BackupMessage.Failed(cause.kind(), cause.why());
        });
  }

  private static Command commandFor(BackupMessage.Restore step) {
    return switch (step) {
      case BackupMessage.Found(TabletRoute tablet) -> new Command.Open(tablet);
      case BackupMessage.Fill fill ->
          new Command.Import(
              fill.tablet(),
              fill.records().stream()
                  .map(record -> new RecordCopy(record.key(), fill.version(), record.value()))
                  .toList());
      case BackupMessage.Serve(TabletRoute tablet) -> new Command.Activate(tablet, NO_GUARDS);
    };
  }
}
