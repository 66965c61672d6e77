package dev.rangefence.raft.jraft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.raft.disk.CheckedFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The term and the vote. JRaft's own file for them has no checksum. This is also the only place to
 * stop a sole voter that is not admitted (G9), which JRaft elects without sending any message.
 */
final class VoteFile implements RaftMetaStorage {
  private record Vote(long term, @Nullable String candidate) {}

  private static final Codec<Vote> CODEC = Codec.of(Vote.class);

  private final CheckedFile<Vote> file;
  private final Predicate<String> mayVoteFor;
  private final Consumer<Throwable> faults;
  private volatile Vote vote;
  private volatile boolean failed;

  VoteFile(Path path, Predicate<String> mayVoteFor, Consumer<Throwable> faults) throws IOException {
    this.mayVoteFor = mayVoteFor;
    this.file = new CheckedFile<>(path, CODEC);
    this.faults = faults;
    this.vote = file.read().orElse(new Vote(0, null));
  }

  /** JRaft carries on in a term that it could not store, so whoever lets messages out must ask. */
  boolean failed() {
    return failed;
  }

  @Override
  public boolean setTermAndVotedFor(long term, PeerId candidate) {
    boolean granted = !candidate.isEmpty() && mayVoteFor.test(candidate.getIp());
    Vote next = new Vote(term, granted ? candidate.getIp() : null);
    try {
      file.write(next);
      vote = next;
      return granted || candidate.isEmpty();
    } catch (IOException e) {
      failed = true;
      faults.accept(e);
      return false;
    }
  }

  @Override
  public boolean setTerm(long term) {
    return setTermAndVotedFor(term, getVotedFor());
  }

  @Override
  public boolean setVotedFor(PeerId candidate) {
    return !failed && setTermAndVotedFor(getTerm(), candidate);
  }

  @Override
  public long getTerm() {
    return vote.term();
  }

  @Override
  public PeerId getVotedFor() {
    String candidate = vote.candidate();
    return candidate == null ? PeerId.emptyPeer() : Library.peer(candidate);
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}
}
