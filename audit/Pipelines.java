import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends the gateway all of its commands before it reads the first reply, as a blocking client does.
 */
final class Pipelines {
  /** A read has no test. */
  private record Command(String key, String value, String test, List<String> words) {
    static Command set(String key, String value) {
      return new Command(key, value, "any", List.of("SET", key, value));
    }
  }

  private Pipelines() {}

  static void writes(Caller caller, String family, int length) {
    send(
        caller,
        false,
        Load.keys(family, 0, length).stream()
            .map(key -> Command.set(key, caller.fresh()))
            .toList());
  }

  /** Reads and writes of two keys that nobody else uses, so that only their order explains them. */
  static void mixed(Caller caller) {
    List<String> keys = Load.keys(caller.fresh(), 0, 2);
    List<Command> commands = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      String key = keys.get(Load.random(2));
      String value = caller.fresh();
      commands.add(
          switch (Load.random(5)) {
            case 0 -> new Command(key, Door.NONE, "present", List.of("DEL", key));
            case 1 -> new Command(key, value, "present", List.of("SET", key, value, "XX"));
            case 2 -> new Command(key, value, "=-", List.of("SET", key, value, "NX"));
            default -> Command.set(key, value);
          });
      for (String read : keys.subList(0, Load.random(3))) {
        commands.add(new Command(read, Door.NONE, Door.NONE, List.of("GET", read)));
      }
    }
    send(caller, Load.random(2) == 0, commands);
  }

  private static void send(Caller caller, boolean resp3, List<Command> commands) {
    StringBuilder text = new StringBuilder();
    commands.forEach(command -> text.append(Redis.encode(command.words)));
    long startNanos = System.nanoTime();
    int done = 0;
    try (Wire wire = ((Redis) caller.door()).open()) {
      if (resp3) {
        wire.send(Redis.encode(List.of("HELLO", "3")));
        Caller.count("pipelines in RESP3", wire.reply().contains(":3") ? 1 : 0);
      }
      startNanos = System.nanoTime();
      wire.send(text.toString());
      for (; done < commands.size(); done++) {
        note(caller, commands.get(done), startNanos, wire.reply());
      }
    } catch (IOException e) {
      for (; done < commands.size(); done++) {
        note(caller, commands.get(done), startNanos, List.of());
      }
    }
  }

  /** The reply is empty if the connection closed. */
  private static void note(Caller caller, Command command, long start, List<String> reply) {
    long end = System.nanoTime();
    if (!command.test.equals(Door.NONE)) {
      Door.Outcome outcome =
          reply.isEmpty() ? new Door.Outcome("closed", Door.NONE) : Redis.outcome(reply);
      caller.note("piped", command.key, command.value, command.test, start, end, outcome);
    } else if (reply.isEmpty() || reply.getFirst().startsWith("-")) {
      caller.noteNoAnswer(command.key, reply.isEmpty() ? "closed" : "failed", start, end);
    } else {
      String value = reply.getFirst();
      caller.noteAnswer(
          command.key,
          value.equals("_") ? Door.ABSENT : new Door.Seen(value, Door.NONE),
          start,
          end);
    }
  }
}
