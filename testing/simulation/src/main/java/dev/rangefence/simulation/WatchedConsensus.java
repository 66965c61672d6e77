package dev.rangefence.simulation;

import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.time.Loop;
import dev.rangefence.raft.Consensus;
import dev.rangefence.raft.Entry;
import dev.rangefence.raft.Member;
import dev.rangefence.raft.Replica;
import dev.rangefence.raft.StateMachine;
import dev.rangefence.raft.Witnesses;
import dev.rangefence.storage.tablet.Command;
import dev.rangefence.storage.tablet.TabletMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Shows the oracle what a storage node's state machines apply, and checks their invariants. */
record WatchedConsensus(Consensus real, Oracle oracle) implements Consensus {
  @Override
  public Member self() {
    return real.self();
  }

  @Override
  public long spareBytes() {
    return real.spareBytes();
  }

  @Override
  public List<String> storedGroups() {
    return real.storedGroups();
  }

  @Override
  public <C, R> Replica<C, R> open(
      String group,
      List<Member> members,
      StateMachine<C, R> machine,
      Loop loop,
      Witnesses witnesses) {
    return real.open(group, members, new Watched<>(group, machine, oracle), loop, witnesses);
  }

  @Override
  public CompletableFuture<Void> destroy(String group) {
    return real.destroy(group);
  }

  @Override
  public CompletableFuture<Void> setAside(String group) {
    return real.setAside(group);
  }

  @Override
  public void close() {
    real.close();
  }

  private record Watched<C, R>(String group, StateMachine<C, R> real, Oracle oracle)
      implements StateMachine<C, R> {
    @Override
    public List<R> apply(List<Entry<C>> entries) throws IOException {
      List<R> results = real.apply(entries);
      for (int i = 0; i < entries.size(); i++) {
        Entry<C> entry = entries.get(i);
        oracle.applied(
            group, entry.index(), (Command) entry.command(), (Command.Result) results.get(i));
      }
      ((TabletMachine) real).tablets().checkInvariants();
      return results;
    }

    @Override
    public Codec<C> codec() {
      return real.codec();
    }

    @Override
    public void open(Path folder) throws IOException {
      real.open(folder);
    }

    @Override
    public long appliedIndex() {
      return real.appliedIndex();
    }

    @Override
    public SnapshotWriter snapshot() {
      return real.snapshot();
    }

    @Override
    public void restore(Path folder) throws IOException {
      real.restore(folder);
    }

    @Override
    public void onLead() {
      real.onLead();
    }

    @Override
    public void onStepDown() {
      real.onStepDown();
    }

    @Override
    public void close() {
      real.close();
    }
  }
}
