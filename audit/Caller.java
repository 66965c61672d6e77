import java.io.IOException;
import java.io.PrintWriter;
import java.net.ConnectException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Uses a door, and writes down under {@code name} what it sent and got back. It judges nothing. */
record Caller(PrintWriter record, String name, Door door) {
  /** How often this process has seen each thing that the load is meant to cause. */
  static final Map<String, Long> COUNTS = new ConcurrentHashMap<>();

  private static final AtomicLong VALUES = new AtomicLong();

  static void count(String what, long times) {
    COUNTS.merge(what, times, Long::sum);
  }

  Caller as(String otherName, Door otherDoor) {
    return new Caller(record, otherName, otherDoor);
  }

  String fresh() {
    return name + VALUES.incrementAndGet();
  }

  String put(String key) {
    return put(key, fresh());
  }

  String put(String key, String value) {
    return write(new Door.Write(key, value, "any", Door.ABSENT));
  }

  String write(Door.Write write) {
    long startNanos = System.nanoTime();
    Door.Outcome outcome;
    try {
      outcome = door.write(write);
    } catch (ConnectException e) {
      outcome = new Door.Outcome("unsent", Door.NONE);
    } catch (IOException e) {
      outcome = new Door.Outcome("closed", Door.NONE);
    }
    String test = write.test().equals("is") ? "=" + write.basis().name() : write.test();
    // Redis's DEL says whether the key was there.
    boolean del = door instanceof Redis && write.name().equals(Door.NONE) && test.equals("any");
    note(
        "write",
        write.key(),
        write.name(),
        del ? "present" : test,
        startNanos,
        System.nanoTime(),
        outcome);
    return outcome.word();
  }

  List<Door.Seen> read(List<String> keys) {
    long startNanos = System.nanoTime();
    List<Door.Seen> answers = List.of();
    String failure = "failed";
    try {
      answers = keys.isEmpty() ? answers : door.read(keys);
    } catch (IOException e) {
      failure = "closed";
    }
    long endNanos = System.nanoTime();
    for (int i = 0; i < keys.size(); i++) {
      if (answers.isEmpty()) {
        noteNoAnswer(keys.get(i), failure, startNanos, endNanos);
      } else {
        noteAnswer(keys.get(i), answers.get(i), startNanos, endNanos);
      }
    }
    return answers;
  }

  void noteAnswer(String key, Door.Seen seen, long start, long end) {
    note("read", key, seen.name(), Door.NONE, start, end, new Door.Outcome("ok", seen.version()));
  }

  void noteNoAnswer(String key, String why, long start, long end) {
    note("read", key, Door.NONE, Door.NONE, start, end, new Door.Outcome(why, Door.NONE));
  }

  void note(
      String kind,
      String key,
      String value,
      String test,
      long start,
      long end,
      Door.Outcome outcome) {
    record.println(
        String.join(
            "\t",
            name,
            kind,
            key,
            value,
            test,
            "" + start,
            "" + end,
            outcome.word(),
            outcome.version()));
  }
}
