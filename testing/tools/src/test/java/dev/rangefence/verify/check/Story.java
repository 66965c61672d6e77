package dev.rangefence.verify.check;

import dev.rangefence.core.Key;
import dev.rangefence.verify.history.Event;
import dev.rangefence.verify.history.History;
import dev.rangefence.verify.history.Operation;
import dev.rangefence.verify.history.Operation.Kind;
import dev.rangefence.verify.history.Operation.Outcome;
import java.util.ArrayList;
import java.util.List;

/** A history of one key. Each operation takes 1 ms, and follows the last unless told otherwise. */
final class Story {
  static final Key KEY = Key.of("acl:alice");
  private static final long MILLI = 1_000_000;

  private final List<Operation> operations = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private long now;
  private long condition = Operation.ALWAYS;

  Story put(long value, long version) {
    return add(Kind.PUT, value, Outcome.OK, version);
  }

  Story put(long value, Outcome outcome) {
    return add(Kind.PUT, value, outcome, 0);
  }

  Story conflict(long value, long current) {
    return add(Kind.PUT, value, Outcome.CONFLICT, current);
  }

  Story delete(long version) {
    return add(Kind.DELETE, 0, Outcome.OK, version);
  }

  Story delete(Outcome outcome) {
    return add(Kind.DELETE, 0, outcome, 0);
  }

  Story read(long value, long version) {
    return add(Kind.READ, value, Outcome.OK, version);
  }

  Story readAbsent() {
    return read(0, 0);
  }

  Story failedRead() {
    return add(Kind.READ, 0, Outcome.REFUSED, 0);
  }

  Story audit(long value, long version) {
    return add(Kind.AUDIT, value, Outcome.OK, version);
  }

  /** Makes the next write conditional. */
  Story onlyIf(long required) {
    condition = required;
    return this;
  }

  /** Makes the next operation overlap the last. */
  Story meanwhile() {
    now -= 2 * MILLI;
    return this;
  }

  Story fault() {
    return event(Event.Kind.FAULT);
  }

  Story event(Event.Kind kind) {
    events.add(new Event(now + MILLI / 2, kind, kind.name()));
    return this;
  }

  Story after(int seconds) {
    now += seconds * 1000L * MILLI;
    return this;
  }

  History history() {
    return new History(operations, events);
  }

  private Story add(Kind kind, long value, Outcome outcome, long version) {
    operations.add(
        new Operation("client", KEY, kind, condition, value, outcome, version, now, now + MILLI));
    condition = Operation.ALWAYS;
    now += 2 * MILLI;
    return this;
  }
}
