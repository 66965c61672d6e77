package dev.rangefence.storage.tablet;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.store.Guard;
import dev.rangefence.store.HolderId;
import dev.rangefence.store.Write;
import dev.rangefence.store.directory.GroupRoute;
import dev.rangefence.store.directory.TabletPhase;
import dev.rangefence.store.directory.TabletRoute;
import dev.rangefence.store.replicated.StorageMessage.Install;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows and log entries of format 1, in which a write had one key and a guard no holder.
 * Its guards all get the same holder, so its installs cover and outrank each other as they did.
 */
final class Format1 {
  static final int VERSION = 1;

  private static final int CHANGES_TAG = 0;
  private static final int ACTIVATE_TAG = 22;

  private record OldGuard(Interval interval, Token token) {
    Guard guard() {
      return new Guard(token, HolderId.NOBODY);
    }
  }

  private record OldGuards(List<OldGuard> guards, Token highest, Token floor, boolean floorLost) {
    Guards.Image upgrade() {
      return new Guards.Image(
          guards.stream().map(old -> new Guards.Run(old.interval(), old.guard())).toList(),
          highest,
          floor,
          floorLost);
    }
  }

  private record OldTablet(
      TabletRoute route, TabletPhase phase, OldGuards guards, @Nullable GroupRoute destination) {}

  private record OldChanges(List<RecordCopy> writes, List<OldGuard> installs) {}

  private record OldActivate(TabletRoute tablet, OldGuards guards) {}

  private static final Codec<OldTablet> TABLET = Codec.of(OldTablet.class);
  private static final Codec<OldChanges> CHANGES = Codec.of(OldChanges.class);
  private static final Codec<OldActivate> ACTIVATE = Codec.of(OldActivate.class);

  private Format1() {}

  static Tablet.Image tablet(byte[] row) {
    OldTablet old = TABLET.decode(row);
    return new Tablet.Image(old.route(), old.phase(), old.guards().upgrade(), old.destination());
  }

  /** Extends {@code current} to the two commands whose form has changed since. */
  static Codec<Command> orOlder(Codec<Command> current) {
    return Codec.of(
        current::write,
        in ->
            switch (in.getByte(in.readerIndex())) {
              case CHANGES_TAG -> changes(in.skipBytes(1));
              case ACTIVATE_TAG -> activate(in.skipBytes(1));
              default -> current.read(in);
            });
  }

  private static Command changes(ByteBuf in) {
    OldChanges old = CHANGES.read(in);
    return new Command.Changes(
        old.writes().stream().map(w -> Write.of(w.key(), w.version(), w.value())).toList(),
        old.installs().stream().map(i -> new Install(i.interval(), i.guard())).toList());
  }

  private static Command activate(ByteBuf in) {
    OldActivate old = ACTIVATE.read(in);
    return new Command.ActivateUnsealed(old.tablet(), old.guards().upgrade());
  }
}
