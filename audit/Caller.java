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

  private interface Attempt {
    Door.Outcome run() throws IOException;
  }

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
    Door.Outcome outcome = outcomeOf(() -> door.write(write));
    String test = write.test().equals("is") ? "=" + write.basis().name() : write.test();
    // Redis's DEL says whether the key was there.
    boolean del = door instanceof Redis && write.name().equals(Door.NONE) && test.equals("any");
    // The gateway has no one command for this, and the limit of 2 s is one command's.
    boolean inSteps = door instanceof Redis && write.name().equals(Door.NONE) && write.isIfAbsent();
    (inSteps ? as("watcher", door) : this)
        .note(
            "write",
            write.key(),
            write.name(),
            del ? "present" : test,
            startNanos,
            System.nanoTime(),
            outcome);
    return outcome.word();
  }

  /** Writes a batch down as a write of {@code value} to each of {@code keys}. */
  void commit(Door.Changes changes, List<String> keys, String value) {
    long startNanos = System.nanoTime();
    Door.Outcome outcome = outcomeOf(() -> door.commit(changes));
    long endNanos = System.nanoTime();
    String unguarded = door instanceof Redis && value.equals(Door.NONE) ? "present" : "any";
    String test = changes.guard() == null ? unguarded : "=" + changes.basis().name();
    keys.forEach(key -> note("batch", key, value, test, startNanos, endNanos, outcome));
  }

  private static Door.Outcome outcomeOf(Attempt attempt) {
    try {
      return attempt.run();
    } catch (ConnectException e) {
      return new Door.Outcome("unsent", Door.NONE);
    } catch (IOException e) {
      return new Door.Outcome("closed", Door.NONE);
    }
  }

  void look(List<String> keys, String prefix) {
    long startNanos = System.nanoTime();
    List<Door.View> views = List.of();
    String failure = "failed";
    try {
      views = door.look(keys, prefix);
    } catch (IOException e) {
      failure = "closed";
    }
    long endNanos = System.nanoTime();
    if (views.isEmpty()) {
      noteNoAnswer(prefix, failure, startNanos, endNanos);
    }
    for (Door.View view : views) {
      endNanos++; // Lines with the same times count as one read.
      for (int i = 0; i < view.answers().size(); i++) {
        noteAnswer(keys.get(i), view.answers().get(i), startNanos, endNanos);
      }
      if (view.listed() != null) {
        String items = String.join(",", view.listed()).replace(prefix, "");
        String value = items.isEmpty() ? Door.NONE : items;
        Door.Outcome ok = new Door.Outcome("ok", Door.NONE);
        note("list", prefix, value, Door.NONE, startNanos, endNanos, ok);
      }
    }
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
