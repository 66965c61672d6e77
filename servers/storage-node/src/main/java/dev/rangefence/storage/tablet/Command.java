package dev.rangefence.storage.tablet;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.internal.Change;
import dev.rangefence.store.Write;
import dev.rangefence.store.directory.GroupRoute;
import dev.rangefence.store.directory.TabletRoute;
import dev.rangefence.store.replicated.StorageMessage.Install;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import java.util.List;

/**
 * An entry of a group's log. Those that name a tablet by its route apply only to that very
 * generation, so a late or repeated one changes nothing. Tags 0 and 22 belong to {@link Format1}.
 */
public sealed interface Command {
  /** Deletes, installs and the steps that send a tablet away get past a full disk. */
  default boolean needsRoom() {
    return switch (this) {
      case Changes changes -> !changes.writes().stream().allMatch(Write::onlyDeletes);
      case Open _, Import _, Load _ -> true;
      default -> false;
    };
  }

  /** What applying a command yields: whether it took effect, and for {@link Changes}, replies. */
  record Result(boolean accepted, List<Reply> replies) {}

  /** The writes in order, and then the installs. Replies come in that order too. */
  @Tag(7)
  record Changes(List<Write> writes, List<Install> installs) implements Command {}

  @Tag(1)
  record Seed(List<Interval> tablets) implements Command {}

  @Tag(2)
  record Retire() implements Command {}

  @Tag(3)
  record Split(TabletRoute tablet, Records.Cut cut) implements Command {}

  @Tag(4)
  record ForgetTombstones(List<Key> keys) implements Command {}

  @Tag(5)
  record LoseGuards(boolean floorToo) implements Command {}

  /** A floor that the controller was asked for after the entry {@code askedAfter} was applied. */
  @Tag(6)
  record SetFloor(Token floor, long askedAfter) implements Command {}

  /** The steps of a restore or a first import, which {@link Loads} describes. */
  sealed interface LoadStep extends Command {}

  /** There is at least one key, they rise, and each has a value. */
  @Tag(40)
  record Load(Version version, List<Change> keys) implements LoadStep {}

  @Tag(41)
  record EndLoad(List<TabletRoute> tablets) implements LoadStep {}

  /** The steps that follow a loss of disks, which {@link Repairs} describes. */
  sealed interface Repair extends Command {}

  @Tag(30)
  record Cede(TabletRoute tablet, Interval part) implements Repair {}

  @Tag(31)
  record Adopt(TabletRoute tablet) implements Repair {}

  /** The steps of a move, which {@link Moves} describes. */
  sealed interface MoveStep extends Command {}

  @Tag(10)
  record Begin(TabletRoute tablet, GroupRoute destination) implements MoveStep {}

  @Tag(11)
  record Freeze(TabletRoute tablet) implements MoveStep {}

  @Tag(12)
  record Abort(TabletRoute tablet) implements MoveStep {}

  @Tag(13)
  record HandOver(TabletRoute tablet) implements MoveStep {}

  @Tag(14)
  record Discard(TabletRoute tablet) implements MoveStep {}

  /** The steps that the sending group asks of the receiving one, whose id is in their routes. */
  sealed interface Arrival extends MoveStep {
    TabletRoute tablet();
  }

  @Tag(20)
  record Open(TabletRoute tablet) implements Arrival {}

  @Tag(21)
  record Import(TabletRoute tablet, List<RecordCopy> records) implements Arrival {}

  /** Follows the last {@link Import}, so a log that has it has them all. */
  @Tag(24)
  record Seal(TabletRoute tablet) implements Arrival {}

  /** The activation in the logs of earlier releases, which had no {@link Seal}. */
  @Tag(23)
  record ActivateUnsealed(TabletRoute tablet, Guards.Image guards) implements MoveStep {}

  @Tag(25)
  record Activate(TabletRoute tablet, Guards.Image guards) implements Arrival {
    public static Activate of(TabletRoute arriving, Tablet handedOver) {
      return new Activate(arriving, handedOver.guards.image());
    }
  }
}
