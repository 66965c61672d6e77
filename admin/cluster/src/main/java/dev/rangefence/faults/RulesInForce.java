package dev.rangefence.faults;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.internal.Raw;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rules in force and the open connections, kept in step under one lock. */
final class RulesInForce {
  private static final int MAX_RULES = 10_000;

  private record Trigger(Rule rule, Bytes marker) {}

  private final Set<Rule> rules = new LinkedHashSet<>();
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final Set<Pipe> stranded = new HashSet<>();
  private final Bottleneck bottleneck = new Bottleneck();
  private volatile @Nullable Trigger trigger;

  synchronized void attach(Connection connection) {
    connections.add(connection);
    connection.pipes().forEach(pipe -> pipe.obey(rules(), bottleneck));
  }

  synchronized void detach(Connection connection) {
    connections.remove(connection);
  }

  synchronized List<Rule> rules() {
    return List.copyOf(rules);
  }

  synchronized void add(Rule rule) {
    if (rules.size() >= MAX_RULES) {
      throw new IllegalArgumentException(MAX_RULES + " rules are in force already");
    }
    rules.add(rule);
    publish();
  }

  synchronized void lift(Rule rule) {
    rules.remove(rule);
    publish();
  }

  synchronized void strand(Rule hold) {
    for (Connection connection : connections) {
      for (Pipe pipe : connection.pipes()) {
        if (hold.appliesTo(pipe.sender, pipe.receiver)) {
          pipe.strand();
          stranded.add(pipe);
        }
      }
    }
    lift(hold);
  }

  synchronized void heal() {
    trigger = null;
    stranded.forEach(Pipe::release);
    stranded.clear();
    rules.clear();
    publish();
  }

  void arm(Rule rule, Bytes marker) {
    trigger = new Trigger(rule, marker);
  }

  /** Sees each chunk before it is queued. A marker that straddles two chunks is missed. */
  void inspect(Pipe pipe, byte[] chunk) {
    Trigger waiting = trigger;
    if (waiting != null
        && waiting.rule.appliesTo(pipe.sender, pipe.receiver)
        && ByteBufUtil.indexOf(
                Unpooled.wrappedBuffer(Raw.array(waiting.marker)), Unpooled.wrappedBuffer(chunk))
            >= 0) {
      trigger = null;
      add(waiting.rule);
    }
  }

  synchronized void closeAll() {
    connections.forEach(Connection::close);
    heal();
  }

  private void publish() {
    List<Rule> inForce = rules();
    connections.forEach(
        connection -> connection.pipes().forEach(pipe -> pipe.obey(inForce, bottleneck)));
  }
}
