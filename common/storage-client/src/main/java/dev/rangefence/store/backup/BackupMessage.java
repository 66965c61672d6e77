package dev.rangefence.store.backup;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.codec.AtMost;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Audit;
import dev.rangefence.core.link.Peer;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Right;
import dev.rangefence.core.link.Role;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.Page;
import dev.rangefence.store.Stored;
import dev.rangefence.store.directory.StorageAdminException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What a backup or an export asks of a storage node, or of a cache server if the keys are in
 * PostgreSQL.
 */
public sealed interface BackupMessage {
  Protocol<BackupMessage> PROTOCOL =
      Protocol.of("backup", 1, BackupMessage.class, Role.CLIENT).servedBy(Role.STORAGE, Role.CACHE);

  /** Writes go on by themselves this long after an {@link Open}. */
  Duration LONGEST_PAUSE = Duration.ofMillis(500);

  /** A view that nobody has asked about for this long is closed. */
  Duration VIEW_PATIENCE = Duration.ofMinutes(1);

  /** The reads of one view that may be open at a time: six for each of 16 processes. */
  int MAX_OPEN_READS = 96;

  /** Has {@code views} answer a caller with the rights to read every key and to administer. */
  static CompletableFuture<BackupMessage> ifAllowed(
      String node,
      Peer caller,
      BackupMessage request,
      Function<ToGroup, CompletableFuture<BackupMessage>> views) {
    if (!caller.mayReadEveryKey() || !caller.may(Right.ADMIN)) {
      Audit.denial(caller.describe(), "a backup");
      return refusal("a backup or an export needs the rights 'admin', and 'read' for every key");
    }
    if (!(request instanceof ToGroup asked)) {
      return refusal("not a request");
    }
    if (asked.step() instanceof Confirm) {
      if (!Audit.hasRoomForActs()) {
        return refusal(node + " says: " + Audit.NO_ROOM);
      }
      Audit.act(caller.describe(), "a backup of group " + asked.group(), "begun");
    }
    return views.apply(asked);
  }

  private static CompletableFuture<BackupMessage> refusal(String why) {
    return CompletableFuture.completedFuture(new Failed(StorageAdminException.Kind.REFUSED, why));
  }

  /** A step for one group, about the view that the backup calls {@code view}. */
  @Tag(0)
  record ToGroup(int group, long view, Step step) implements BackupMessage {}

  /** What a group is asked. */
  sealed interface Step {}

  /** Whether it leads. This opens the link and spares the others a pause in vain. */
  @Tag(0)
  record Probe() implements Step {}

  /** Pauses writes, and opens a view once those under way are applied. */
  @Tag(1)
  record Open() implements Step {}

  /** Ends the pause. It succeeds only if the view was still the group's latest state. */
  @Tag(2)
  record Confirm() implements Step {}

  /** Keeps the view open. */
  @Tag(3)
  record Keep() implements Step {}

  /** Ends the pause, if there is one, and the view. */
  @Tag(4)
  record Close() implements Step {}

  /** The next keys and versions. The cursor lies within one of the view's tablets. */
  @Tag(5)
  record ReadKeys(Cursor cursor) implements Step {}

  @Tag(6)
  record ReadValues(@AtMost(Page.MAX_ENTRIES) List<Key> keys) implements Step {}

  @Tag(1)
  record Done() implements BackupMessage {}

  @Tag(2)
  record Opened(List<Interval> tablets) implements BackupMessage {}

  @Tag(3)
  record Keys(Page page) implements BackupMessage {}

  /** For the first of the keys, and as many more as fit. */
  @Tag(4)
  record Values(List<Stored> values) implements BackupMessage {}

  @Tag(5)
  record Failed(StorageAdminException.Kind kind, String why) implements BackupMessage {}
}
