package dev.rangefence.simulation;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Key;
import dev.rangefence.core.Token;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.IntervalMap;
import dev.rangefence.simulation.Violation.Check;
import dev.rangefence.storage.tablet.Command;
import dev.rangefence.storage.tablet.RecordCopy;
import dev.rangefence.store.InstallResult;
import dev.rangefence.store.Write;
import dev.rangefence.store.WriteResult;
import dev.rangefence.store.replicated.StorageMessage.Install;
import dev.rangefence.store.replicated.StorageMessage.Installed;
import dev.rangefence.store.replicated.StorageMessage.Reply;
import dev.rangefence.store.replicated.StorageMessage.Written;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Watches storage's log entries as they are first applied, and so knows what no client can: each
 * key's latest commit, and the highest token ever installed, which it remembers through guard loss.
 */
final class Oracle {
  final Timeline timeline = new Timeline();

  private final Tally tally;
  private final Consumer<Key> onCommit;
  private final Map<String, Long> appliedByGroup = new HashMap<>();
  private final Map<Key, RecordCopy> latest = new HashMap<>();
  private final IntervalMap<Token> highest = new IntervalMap<>();

  Oracle(Tally tally, Consumer<Key> onCommit) {
    this.tally = tally;
    this.onCommit = onCommit;
    highest.put(Interval.ALL, Token.NONE);
  }

  /** The version that a read must give right now. */
  Version current(Key key) {
    return timeline.versionAt(timeline.now(), key);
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
    List<RecordCopy> records =
        write.changes().stream()
            .map(change -> new RecordCopy(change.key(), write.version(), change.value()))
            .toList();
    boolean repeat = records.stream().allMatch(record -> record.equals(latest.get(record.key())));
    tally.add("write " + (repeat ? "repeated" : result.getClass().getSimpleName()));
    if (repeat || !(result instanceof WriteResult.Applied)) {
      return;
    }
    Token fence = highest.spans(Interval.at(write.position())).getFirst().value();
    if (fence.isAbove(write.version().token())) {
      throw new Violation(
          Check.NO_LATE_WRITE,
          "%s under token %s was applied after token %s was installed"
              .formatted(write, write.version().token(), fence));
    }
    for (RecordCopy record : records) {
      RecordCopy before = latest.put(record.key(), record);
      if (before != null && !record.version().isAbove(before.version())) {
        throw new Violation(Check.VERSIONS_RISE, record + " was applied over " + before);
      }
    }
    timeline.add(write);
    records.forEach(record -> onCommit.accept(record.key()));
  }

  private void installed(Install install, Reply reply) {
    if (reply instanceof Installed(InstallResult.Covered(Interval covered, _))) {
      highest.update(covered, install.guard().token()::max);
      tally.add(covered.equals(install.interval()) ? "install whole" : "install partial");
    }
  }
}
