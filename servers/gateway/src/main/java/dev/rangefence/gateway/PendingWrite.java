package dev.rangefence.gateway;

import java.util.ArrayList;
import java.util.List;

/**
 * A lone write, or a transaction's {@code EXEC}, that has arrived and has yet to start.
 *
 * @param hash what {@link Verb#hashOf} will say of it
 * @param behind how many commands have arrived behind it
 */
record PendingWrite(long hash, Command command, int behind) {
  /**
   * @param begun the transaction that the first commands go on with, if it is open
   * @param ending whether that one's {@code EXEC} has started
   */
  static List<PendingWrite> among(List<Command> commands, Transaction begun, boolean ending) {
    List<PendingWrite> pending = new ArrayList<>();
    boolean open = begun.isOpen() && !ending;
    boolean writes = open && begun.writes();
    long hash = open ? begun.hash() : 0;
    int behind = commands.size();
    for (Command command : commands) {
      behind--;
      Verb.Kind kind = Verb.of(command).kind();
      if (kind == Verb.Kind.WRITE || (kind == Verb.Kind.READ && open)) {
        hash = Resends.hash(hash, command);
        writes |= kind == Verb.Kind.WRITE;
      }
      boolean discards = command.keyword(0).equals("DISCARD");
      open = kind == Verb.Kind.MULTI || (open && kind != Verb.Kind.EXEC && !discards);
      if (!open) {
        if (writes && !discards) {
          pending.add(new PendingWrite(hash, command, behind));
        }
        writes = false;
        hash = 0;
      }
    }
    return pending;
  }
}
