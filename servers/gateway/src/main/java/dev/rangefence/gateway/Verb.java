package dev.rangefence.gateway;

import dev.rangefence.core.link.Right;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * The table of commands.
 *
 * @param minWords the fewest words that it takes, counting its name
 */
record Verb(Kind kind, int minWords, int maxWords, Action action) {
  /** Decides who may run a command, and whether it must wait for those before it. */
  enum Kind {
    /** Needs no login. */
    OPEN,
    /** Concerns the connection or the gateway only. */
    LOCAL,
    READ,
    WRITE
  }

  /** Starts a command. It may throw {@link BadCommand}, and its future never fails. */
  @FunctionalInterface
  interface Action {
    CompletableFuture<Resp> start(Conversation conversation, Command command, Duration timeout);
  }

  private static final int MANY = Integer.MAX_VALUE;
  private static final Map<String, Verb> BY_NAME = new HashMap<>();
  private static final Verb UNKNOWN =
      local(Kind.LOCAL, 1, MANY, (_, command) -> notSupported(command, "see docs/gateway.md"));

  static {
    add("GET", new Verb(Kind.READ, 2, 2, DataCommands::get));
    add("MGET", new Verb(Kind.READ, 2, MANY, DataCommands::getAll));
    add("EXISTS", new Verb(Kind.READ, 2, MANY, DataCommands::exists));
    add("RF.GET", new Verb(Kind.READ, 2, 2, DataCommands::getWithVersion));
    add("SET", new Verb(Kind.WRITE, 3, MANY, DataCommands::set));
    add("SETNX", new Verb(Kind.WRITE, 3, 3, DataCommands::setIfAbsent));
    add("DEL UNLINK", new Verb(Kind.WRITE, 2, MANY, DataCommands::delete));
    add("RF.CAS", new Verb(Kind.WRITE, 4, 4, DataCommands::compareAndSet));
    add("RF.CAD", new Verb(Kind.WRITE, 3, 3, DataCommands::compareAndDelete));

    add("HELLO", local(Kind.OPEN, 1, MANY, Conversation::hello));
    add("AUTH", local(Kind.OPEN, 2, 3, Conversation::auth));
    add("RESET", local(Kind.OPEN, 1, 1, (conversation, _) -> conversation.reset()));
    add("QUIT", local(Kind.OPEN, 1, MANY, (conversation, _) -> conversation.end(Resp.Status.OK)));
    add("CLIENT", local(Kind.LOCAL, 2, MANY, Conversation::client));
    add("MULTI", local(Kind.LOCAL, 1, MANY, (conversation, _) -> conversation.multi()));
    add("EXEC DISCARD", local(Kind.LOCAL, 1, MANY, Conversation::endTransaction));
    add("PING", local(Kind.LOCAL, 1, 2, (_, command) -> ServerCommands.ping(command)));
    add("ECHO", local(Kind.LOCAL, 2, 2, (_, command) -> new Resp.Bulk(command.bytes(1))));
    add("SELECT", local(Kind.LOCAL, 2, 2, (conversation, _) -> conversation.select()));
    add("INFO", local(Kind.LOCAL, 1, MANY, (conversation, _) -> ServerCommands.info(conversation)));

    lacking(
        "EXPIRE PEXPIRE EXPIREAT PEXPIREAT PERSIST SETEX PSETEX GETEX TTL PTTL",
        DataCommands.NO_EXPIRY);
    lacking("WATCH UNWATCH EVAL EVALSHA FCALL MSET MSETNX", Conversation.NO_TRANSACTIONS);
    lacking("KEYS SCAN", "use 'rangefence export' to list keys");
    lacking("CLUSTER", "connect as to a single server");
  }

  private static void add(String names, Verb verb) {
    for (String name : names.split(" ", -1)) {
      BY_NAME.put(name, verb);
    }
  }

  private static void lacking(String names, String why) {
    add(names, local(Kind.LOCAL, 1, MANY, (_, command) -> notSupported(command, why)));
  }

  /** Clients that probe for a feature look for the words "unknown command". */
  private static Resp notSupported(Command command, String why) {
    return new Resp.Problem(
        "ERR unknown command '" + command.keyword(0) + "', not supported by Rangefence: " + why);
  }

  private static Verb local(
      Kind kind, int minWords, int maxWords, BiFunction<Conversation, Command, Resp> answer) {
    return new Verb(
        kind,
        minWords,
        maxWords,
        (conversation, command, _) ->
            CompletableFuture.completedFuture(answer.apply(conversation, command)));
  }

  static Verb of(Command command) {
    return BY_NAME.getOrDefault(command.keyword(0), UNKNOWN);
  }

  /** Checks rights and arguments, and starts the command. The future never fails. */
  CompletableFuture<Resp> start(Conversation conversation, Command command, Duration timeout) {
    conversation.expect(command);
    try {
      check(conversation, command);
      return action.start(conversation, command, timeout);
    } catch (BadCommand bad) {
      return CompletableFuture.completedFuture(bad.reply());
    }
  }

  private void check(Conversation conversation, Command command) {
    if (kind != Kind.OPEN && !conversation.loggedIn()) {
      throw new BadCommand("NOAUTH Authentication required.");
    } else if (kind == Kind.READ && !conversation.may(Right.READ)) {
      throw new BadCommand("NOPERM this user has no right to read");
    } else if (kind == Kind.WRITE && !conversation.may(Right.WRITE)) {
      throw new BadCommand("NOPERM this user has no right to write");
    } else if (command.dropped() != null) {
      throw new BadCommand(turnDown(command.dropped()).text());
    } else if (command.size() < minWords || command.size() > maxWords) {
      throw new BadCommand(
          "ERR wrong number of arguments for '" + command.keyword(0) + "' command");
    } else if ((kind == Kind.READ || kind == Kind.WRITE) && conversation.wantsOtherDatabase()) {
      throw new BadCommand(
          turnDown("this connection's SELECT failed, and there is only database 0").text());
    } else if (kind == Kind.WRITE && conversation.inRefusedTransaction()) {
      throw new BadCommand("REFUSED it follows MULTI, which is not supported; send DISCARD first");
    }
  }

  /** The error for a command of this kind that is past a limit. */
  Resp.Problem turnDown(String why) {
    return kind == Kind.WRITE ? Failures.refused(why) : new Resp.Problem("ERR " + why);
  }
}
