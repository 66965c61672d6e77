package dev.rangefence.gateway;

import dev.rangefence.client.ListCursor;
import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import dev.rangefence.core.internal.Limits;
import java.util.ArrayList;
import java.util.List;

/** One key or prefix that {@code RF.READ} or {@code RF.STEP} asks for. */
record ReadClause(Kind kind, Key name) {
  /** A {@link StepToken} holds their ordinals. */
  enum Kind {
    GET,
    LIST,
    VALUES
  }

  /** Parses the command's words from {@code first} on, or throws {@link BadCommand}. */
  static List<ReadClause> allOf(Command command, int first) {
    int words = command.size() - first;
    if (words % 2 != 0) {
      throw command.wrongNumberOfArguments();
    } else if (words / 2 > Limits.MAX_KEYS_PER_READ) {
      throw new BadCommand("ERR too many clauses; the limit is " + Limits.MAX_KEYS_PER_READ);
    }
    List<ReadClause> clauses = new ArrayList<>(words / 2);
    for (int at = first; at < command.size(); at += 2) {
      clauses.add(
          switch (command.keyword(at)) {
            case "GET" -> new ReadClause(Kind.GET, command.key(at + 1));
            case "LIST" -> new ReadClause(Kind.LIST, command.prefix(at + 1).asKey());
            case "VALUES" -> new ReadClause(Kind.VALUES, command.prefix(at + 1).asKey());
            default ->
                throw new BadCommand(
                    "ERR a clause of %s begins with GET, LIST or VALUES, not '%s'"
                        .formatted(command.keyword(0), command.keyword(at)));
          });
    }
    return clauses;
  }

  /** Throws {@link IllegalArgumentException} unless the name is a prefix. */
  ListCursor firstPage() {
    return ListCursor.of(new Prefix(name));
  }
}
