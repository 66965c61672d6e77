package dev.rangefence.gateway;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.copies.Board;
import dev.rangefence.client.copies.Sublessor;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.time.Clock;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds to a read's reply what a client on this host needs to keep its answers (U1): the board's
 * name, a position on it, this gateway's clocks, the subleases, and whose they are.
 */
final class Subletting {
  private static final int HEAD_BYTES = 3 * Long.BYTES;
  private static final int ROW_BYTES = 5 * Long.BYTES;
  private static final Resp NULL = new Resp.Null();

  /** What becomes of the reply to a read. */
  interface Offer {
    Offer NONE = (reply, _, _) -> reply;
    Offer NO_BOARD = (reply, _, _) -> new Resp.Array(List.of(reply, NULL, NULL, NULL));

    Resp addTo(Resp reply, List<ReadClause> clauses, List<Finding> found);
  }

  private final Board board;
  private final Supplier<@Nullable String> name;
  private final Sublessor sublessor;
  private final Clock clock;

  /** The name is null once the board is out of use. */
  Subletting(
      Board board, Supplier<@Nullable String> name, List<RangefenceClient> clients, Clock clock) {
    this.board = board;
    this.name = name;
    this.clock = clock;
    sublessor =
        new Sublessor(board, clients.stream().map(Sublessor.Holder.class::cast).toList(), clock);
  }

  /**
   * To be called before the user's rights are checked. A right that is withdrawn after that check
   * then has its notice after the offer's position.
   */
  static Offer offer(Conversation from, Command command) {
    String count = command.keyword(1);
    if (!count.matches("\\d{1,9}")) {
      throw new BadCommand("ERR " + command.keyword(0) + " begins with a count of local reads");
    }
    Subletting shared = from.shard().subletting();
    if (shared == null) {
      return Offer.NO_BOARD;
    }
    long position = shared.board.position();
    int uses = Integer.parseInt(count);
    Resp user = Resp.text(from.user());
    return (reply, clauses, found) -> {
      Resp subleases = shared.subleases(position, clauses, found, uses);
      String name = shared.name.get(); // Last, since a board that is out of use recalls nothing.
      return name == null
          ? Offer.NO_BOARD.addTo(reply, clauses, found)
          : new Resp.Array(List.of(reply, Resp.text(name), subleases, user));
    };
  }

  /** Also those of replies that are still to come, since their offers have earlier positions. */
  void endAll() {
    board.endAll();
  }

  private Resp subleases(long position, List<ReadClause> clauses, List<Finding> found, int uses) {
    ByteBuffer table =
        ByteBuffer.allocate(HEAD_BYTES + ROW_BYTES * found.size()).order(ByteOrder.LITTLE_ENDIAN);
    table.putLong(position).putLong(Board.monotonicMillis(clock.nanos()));
    table.putLong(clock.wallMillis());
    for (int i = 0; i < found.size(); i++) {
      Board.Sublease lease = found.get(i).sublet(sublessor, clauses.get(i).name(), uses);
      if (lease != null) {
        table.putLong(i).putLong(lease.ticket()).putLong(lease.term());
        table.putLong(lease.untilMonotonicMillis()).putLong(lease.untilWallMillis());
      }
    }
    return new Resp.Bulk(Bytes.wrap(Arrays.copyOf(table.array(), table.position())));
  }
}
