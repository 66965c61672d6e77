import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Raw RESP, so that no client library retries or hides anything. */
record Redis(int port, Queue<Wire> idle) implements Door {
  Redis(int port) {
    this(port, new ConcurrentLinkedQueue<>());
  }

  @Override
  public List<Seen> read(List<String> keys) throws IOException {
    List<String> command = new ArrayList<>(keys);
    command.addFirst(keys.size() == 1 ? "RF.GET" : "MGET");
    List<String> reply = call(command);
    if (reply.getFirst().startsWith("-")) {
      return List.of();
    }
    String version = keys.size() == 1 ? reply.get(1) : NONE;
    return reply.subList(0, keys.size()).stream()
        .map(value -> value.equals("_") ? ABSENT : new Seen(Door.nameOf(value), version))
        .toList();
  }

  @Override
  public Outcome write(Write write) throws IOException {
    String key = write.key();
    String version = write.basis().version();
    if (write.name().equals(NONE)) {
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

  private List<String> call(List<String> command) throws IOException {
    Wire wire = idle.poll();
    wire = wire != null ? wire : Wire.open(port);
    try {
      wire.send(encode(command));
      List<String> reply = wire.reply();
      idle.add(wire);
      return reply;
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
