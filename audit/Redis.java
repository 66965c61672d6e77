import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** Raw RESP, so that no client library retries or hides anything. */
record Redis(int port, Access access, Queue<Wire> idle) implements Door {
  private interface Talk<T> {
    T over(Wire wire) throws IOException;
  }

  Redis(int port, Access access) {
    this(port, access, new ConcurrentLinkedQueue<>());
  }

  @Override
  public List<Seen> read(List<String> keys) throws IOException {
    List<String> reply = call(command(keys.size() == 1 ? "RF.GET" : "MGET", keys));
    if (reply.getFirst().startsWith("-")) {
      return List.of();
    }
    String version = keys.size() == 1 ? reply.get(1) : NONE;
    return seen(reply.subList(0, keys.size()), version);
  }

  private static List<Seen> seen(List<String> values, String version) {
    return values.stream()
        .map(value -> value.equals("_") ? ABSENT : new Seen(Door.nameOf(value), version))
        .toList();
  }

  @Override
  public List<View> look(List<String> keys, String prefix) throws IOException {
    List<List<String>> commands = new ArrayList<>();
    keys.forEach(key -> commands.add(List.of("GET", key)));
    commands.add(List.of("RF.LIST", prefix));
    List<String> reply =
        keys.isEmpty() ? call(commands.getFirst()) : talk(wire -> transact(wire, commands));
    if (reply.getFirst().startsWith("-")) {
      return List.of();
    }
    List<String> listed = reply.subList(keys.size() + 1, reply.size());
    return List.of(new View(seen(reply.subList(0, keys.size()), NONE), listed));
  }

  @Override
  public Outcome commit(Changes changes) throws IOException {
    Map<String, String> writes = changes.writes();
    List<String> doomed = writes.keySet().stream().filter(k -> writes.get(k).equals(NONE)).toList();
    List<String> pairs =
        writes.keySet().stream()
            .filter(key -> !doomed.contains(key))
            .flatMap(key -> Stream.of(key, Door.valueOf(writes.get(key))))
            .toList();
    if (changes.guard() == null && pairs.isEmpty()) {
      List<String> reply = call(command("DEL", doomed));
      boolean some = reply.getFirst().matches(":[1-9]");
      boolean all = reply.getFirst().equals(":" + doomed.size());
      return some ? new Outcome(all ? "ok" : "partial", NONE) : outcome(reply);
    } else if (changes.guard() == null) {
      return outcome(call(command("MSET", pairs)));
    }
    return checkAndWrite(changes);
  }

  /**
   * RF.BATCH names the version of each key that it writes. Only the guard's and the prefix decide,
   * so the other versions are read here, and again if they have changed.
   */
  private Outcome checkAndWrite(Changes changes) throws IOException {
    Set<String> keys = new LinkedHashSet<>(List.of(changes.guard()));
    keys.addAll(changes.writes().keySet());
    while (true) {
      List<String> batch = new ArrayList<>(List.of("RF.BATCH"));
      for (String key : keys) {
        boolean guards = key.equals(changes.guard());
        String version = changes.basis().version();
        if (!guards || changes.basis().equals(ABSENT)) {
          List<String> now = call(List.of("RF.GET", key, "EXACT"));
          if (now.size() == 1) {
            return new Outcome("refused", NONE);
          } else if (guards && !now.getFirst().equals("_")) {
            return new Outcome("conflict", NONE);
          }
          version = now.get(1);
        }
        String name = changes.writes().get(key);
        batch.addAll(
            name == null
                ? List.of("IF", key, version)
                : name.equals(NONE)
                    ? List.of("CAD", key, version)
                    : List.of("CAS", key, version, Door.valueOf(name)));
      }
      if (changes.emptyPrefix() != null) {
        batch.addAll(List.of("IFEMPTY", changes.emptyPrefix()));
      }
      List<String> reply = call(batch);
      boolean guardFailed =
          !changes.basis().equals(ABSENT) && reply.getFirst().contains("in clause 1.");
      if (guardFailed || !reply.getFirst().matches("-CONFLICT -?\\d.*")) {
        return outcome(reply);
      }
    }
  }

  /** Returns the reply to EXEC. */
  private static List<String> transact(Wire wire, List<List<String>> commands) throws IOException {
    StringBuilder text =
        new StringBuilder(encode(List.of("CLIENT", "SETINFO", "LIB-NAME", "audit")));
    text.append(encode(List.of("MULTI")));
    commands.forEach(command -> text.append(encode(command)));
    wire.send(text + encode(List.of("EXEC")));
    for (int i = 0; i < commands.size() + 2; i++) {
      wire.reply();
    }
    return wire.reply();
  }

  @Override
  public Outcome write(Write write) throws IOException {
    String key = write.key();
    String version = write.basis().version();
    if (write.isIfAbsent()) {
      return write.name().equals(NONE)
          ? deleteIfAbsent(key)
          : outcome(call(List.of("SET", key, Door.valueOf(write.name()), "NX")));
    } else if (write.name().equals(NONE)) {
      return outcome(
          call(write.test().equals("is") ? List.of("RF.CAD", key, version) : List.of("DEL", key)));
    }
    String value = Door.valueOf(write.name());
    return outcome(
        call(
            switch (write.test()) {
              case "is" -> List.of("RF.CAS", key, version, value);
              case "present" -> List.of("SET", key, value, "XX");
              default -> List.of("SET", key, value);
            }));
  }

  /** Goes on with the version of each conflict, for as long as that is one of an absence. */
  private Outcome deleteIfAbsent(String key) throws IOException {
    List<String> reply = call(List.of("RF.GET", key, "EXACT"));
    if (reply.getFirst().startsWith("-")) {
      return new Outcome("refused", NONE);
    }
    String version = reply.get(1);
    while (version.startsWith("-")) {
      reply = call(List.of("RF.CAD", key, version));
      if (!reply.getFirst().startsWith("-CONFLICT")) {
        return outcome(reply);
      }
      version = reply.getFirst().split(" ", 3)[1];
    }
    return new Outcome("conflict", NONE);
  }

  static Outcome outcome(List<String> reply) {
    String first = reply.getFirst().split(" ", 2)[0];
    return switch (first) {
      case "+OK", ":1" -> new Outcome("ok", NONE);
      case "_", ":0", "-CONFLICT" -> new Outcome("conflict", NONE);
      case "-REFUSED" -> new Outcome("refused", NONE);
      case "-UNKNOWN" -> new Outcome("unknown", NONE);
      default -> first.matches("[0-9]+") ? new Outcome("ok", first) : new Outcome(first, NONE);
    };
  }

  private static List<String> command(String name, List<String> arguments) {
    return Stream.concat(Stream.of(name), arguments.stream()).toList();
  }

  private static List<String> ask(Wire wire, List<String> command) throws IOException {
    wire.send(encode(command));
    return wire.reply();
  }

  private List<String> call(List<String> command) throws IOException {
    return talk(wire -> ask(wire, command));
  }

  Wire open() throws IOException {
    return Wire.open(port, access);
  }

  private <T> T talk(Talk<T> talk) throws IOException {
    Wire wire = idle.poll();
    wire = wire != null ? wire : open();
    try {
      T result = talk.over(wire);
      idle.add(wire);
      return result;
    } catch (IOException e) {
      wire.close();
      throw e;
    }
  }

  static String encode(List<String> words) {
    StringBuilder text = new StringBuilder("*" + words.size() + "\r\n");
    words.forEach(word -> text.append("$" + word.length() + "\r\n" + word + "\r\n"));
    return text.toString();
  }
}
