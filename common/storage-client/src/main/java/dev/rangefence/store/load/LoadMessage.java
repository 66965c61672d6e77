package dev.rangefence.store.load;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.AtMost;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.internal.Change;
import dev.rangefence.core.link.ClusterId;
import dev.rangefence.core.link.Protocol;
import dev.rangefence.core.link.Role;
import dev.rangefence.store.Cursor;
import dev.rangefence.store.directory.StorageAdminException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a loader asks of a storage group's leader while the cluster is closed (I11). */
public sealed interface LoadMessage {
  Protocol<LoadMessage> PROTOCOL =
      Protocol.of("load", 1, LoadMessage.class, Role.CLIENT, Role.CONTROLLER)
          .servedBy(Role.STORAGE);

  /**
   * No loaded version has a higher token, and every owner in a cluster that was founded closed has.
   * So a floor of this token shuts out loaders, and nobody else.
   */
  Token LAST_TOKEN = new Token((1L << 38) - 1);

  /** Applying more at once would keep a group's loop from its other work for too long. */
  int MAX_KEYS = 2048;

  /**
   * The group must have the tablet at {@code position}, where the step begins.
   *
   * @param cluster the one that the loader found closed. A loader's links may follow a successor
   */
  @Tag(0)
  record ToGroup(@Nullable ClusterId cluster, int group, long position, Step step)
      implements LoadMessage {}

  /** What a group is asked. Each may be repeated. */
  sealed interface Step {}

  /** Gives values to those of some keys that have no record. The keys rise, within one tablet. */
  @Tag(0)
  record Put(Version version, @AtMost(MAX_KEYS) List<Change> keys) implements Step {}

  /** The digest of the next few keys, within one tablet. Hidden keys are left out. */
  @Tag(1)
  record Sum(Cursor cursor) implements Step {}

  /** Has the group's tablets refuse every later {@link Put}, wherever they may move. */
  @Tag(2)
  record End() implements Step {}

  @Tag(1)
  record Done() implements LoadMessage {}

  @Tag(2)
  record Summed(Digest digest, @Nullable Cursor next) implements LoadMessage {}

  /** The answer to an {@link End}, and to a {@link Put} that came after one. */
  @Tag(3)
  record Ended(List<Interval> tablets) implements LoadMessage {}

  @Tag(4)
  record Failed(StorageAdminException.Kind kind, String why) implements LoadMessage {}
}
