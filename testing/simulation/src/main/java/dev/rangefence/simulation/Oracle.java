package dev.rangefence.simulation;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.simulation.Violation.Check;
import dev.rangefence.storage.tablet.Command;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.replicated.StorageMessage.Install;
import dev.rangefence.store.replicated.StorageMessage.Installed;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import dev.rangefence.store.replicated.StorageMessage.Write;
import dev.rangefence.store.replicated.StorageMessage.Written;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Watches storage's log entries as they are first applied, and so knows what no client can: each
 * key's latest commit, and the highest token ever installed, which it remembers through guard loss.
 */
final class Oracle {
  private final Tally tally;
  private final Consumer<Key> onCommit;
  private final Map<String, Long> appliedByGroup = new HashMap<>();
  private final Map<Key, Write> latest = new HashMap<>();
  private final IntervalMap<Token> highest = new IntervalMap<>();

  Oracle(Tally tally, Consumer<Key> onCommit) {
    this.tally = tally;
    this.onCommit = onCommit;
    highest.put(Interval.ALL, Token.NONE);
  }

  /** The version that a read must give right now. */
  Version current(Key key) {
    Write write = latest.get(key);
    return write == null || write.value() == null ? Version.ABSENT : write.version();
  }

  void applied(String group, long index, Command command, Command.Result result) {
    if (index <= appliedByGroup.getOrDefault(group, 0L)) {
      return;
    }
    appliedByGroup.put(group, index);
    if (command instanceof Command.Changes changes) {
      Iterator<Reply> replies = result.replies().iterator();
      changes.writes().forEach(write -> written(write, replies.next()));
      changes.installs().forEach(install -> installed(install, replies.next()));
    } else if (result.accepted()) {
      tally.add("storage applied " + command.getClass().getSimpleName());
    }
  }

  private void written(Write write, Reply reply) {
    if (!(reply instanceof Written(WriteResult result))) {
      return;
    }
    Write before = latest.get(write.key());
    boolean repeat = before != null && before.version().equals(write.version());
    tally.add("write " + (repeat ? "repeated" : result.getClass().getSimpleName()));
    if (repeat || !(result instanceof WriteResult.Applied)) {
      return;
    }
    Token fence = highest.spans(Interval.at(write.key().position())).getFirst().value();
    if (fence.isAbove(write.version().token())) {
      throw new Violation(
          Check.NO_LATE_WRITE,
          "%s under token %s was applied after token %s was installed"
              .formatted(write, write.version().token(), fence));
    }
    if (before != null && before.version().isAbove(write.version())) {
      throw new Violation(Check.VERSIONS_RISE, write + " was applied over " + before);
    }
    latest.put(write.key(), write);
    onCommit.accept(write.key());
  }

  private void installed(Install install, Reply reply) {
    if (reply instanceof Installed(InstallResult.Covered(Interval covered))) {
      highest.update(covered, install.token()::max);
      tally.add(covered.equals(install.interval()) ? "install whole" : "install partial");
    }
  }
}
