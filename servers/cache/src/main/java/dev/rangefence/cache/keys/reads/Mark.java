package dev.rangefence.cache.keys.reads;

import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.ReadQueues;
import dev.rangefence.cache.keys.flow.Reader;
import dev.rangefence.cache.keys.flow.StorageRead;
import dev.rangefence.cache.memory.Entry;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Absence;
import dev.rangefence.protocol.Trace;
import dev.rangefence.store.Stamp;
import dev.rangefence.store.Stored;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says that a {@code Commit} of one key is out (C4), and serves the key's readers meanwhile (C5).
 *
 * <p>Storage has either what it had before or what is being written, and a deputy's reader may see
 * the change before this server hears of it. So readers ask storage which it is, which takes no
 * disk and seldom a quorum (G14), and get that answer or the commit's, whichever comes first. A
 * reader shares only a question that is sent after it arrived.
 *
 * <p>Nobody else writes while the check of C1 passes, and this server sends no other write of the
 * key while the mark lasts. So the earlier state is as old as it was when the key was marked (S2),
 * and once storage has shown the later one, nobody has to ask again. Only the commit's own reply
 * makes an entry.
 */
public final class Mark {
  /** With one, a reader would wait for the rest of a round trip before its own began. */
  private static final int MAX_QUESTIONS = 2;

  private final Overlaps overlaps;
  private final ReadQueues fills;
  private final KeyState state;
  private final Stored next;
  private final long previousSinceNanos;

  /** An absence that may be from before the commit, which must then end it (C12). */
  private final Stored earlierAbsence;

  /** False for the delete of a key that may have had no value: that looks the same beforehand. */
  private final boolean nextShowsCommit;

  private final List<Question> questions = new ArrayList<>(0);

  /** Null if it was not cached, or not worth a copy. Questions are then for the value. */
  private @Nullable Stored previous;

  private boolean nextSeen;
  private long nextSeenNanos;
  private long longestWaitNanos;

  /** Takes the key's entry, if it has one, before that is dropped. */
  Mark(
      Overlaps overlaps,
      ReadQueues fills,
      KeyState state,
      @Nullable Entry entry,
      Stored next,
      Version version) {
    this.overlaps = overlaps;
    this.fills = fills;
    this.state = state;
    this.next = next;
    boolean absent = entry != null && entry.version().isAbsent();
    this.earlierAbsence = new Stored(Version.decode(Absence.upTo(version.value() - 1)), null);
    this.nextShowsCommit = next.value() != null || (entry != null && !absent);
    this.previousSinceNanos =
        entry == null || absent ? state.unchangedSinceNanos() : entry.sinceNanos();
    if (absent) {
      previous = Stored.ABSENT;
    } else if (entry != null && overlaps.keep(state.key(), entry.length())) {
      previous = new Stored(entry.version(), entry.copyValue());
    }
  }

  void join(Reader reader) {
    reader.waitsFor(Trace.Wait.WRITE);
    overlaps.noteReader(state.key());
    if (nextSeen) {
      state.answer(List.of(reader), seenNext(), nextSeenNanos);
    } else if (!questions.isEmpty() && mayShare(questions.getLast())) {
      questions.getLast().readers.add(reader);
    } else {
      questions.add(new Question(reader));
      askNext();
    }
  }

  private static boolean mayShare(Question question) {
    return !question.sent;
  }

  private void askNext() {
    if (!questions.isEmpty() && questions.size() <= MAX_QUESTIONS && !questions.getLast().asked) {
      questions.getLast().ask();
    }
  }

  Stored next() {
    return next;
  }

  private Stored seenNext() {
    return nextShowsCommit ? next : earlierAbsence;
  }

  /** Given that the write has been applied, a time by which it was. */
  long nextSinceNanos() {
    return nextSeen && nextShowsCommit ? nextSeenNanos : state.nowNanos();
  }

  /** Returns the readers that still wait. */
  List<Reader> end() {
    forgetPrevious();
    return takeReaders(questions.size());
  }

  /** The longest that a reader has had to wait for storage. */
  public long longestWaitNanos() {
    return longestWaitNanos;
  }

  private void forgetPrevious() {
    if (previous != null && previous.value() != null) {
      overlaps.release(previous.value().length());
    }
    previous = null;
  }

  private List<Reader> takeReaders(int oldestQuestions) {
    List<Question> ended = questions.subList(0, oldestQuestions);
    List<Reader> readers = new ArrayList<>();
    ended.forEach(question -> readers.addAll(question.readers));
    if (!ended.isEmpty()) {
      longestWaitNanos = Math.max(longestWaitNanos, state.nowNanos() - ended.getFirst().sinceNanos);
    }
    ended.clear();
    return readers;
  }

  /** An absent key that is being deleted counts too: it stays absent whatever becomes of that. */
  private boolean isNext(Stored found) {
    return found.version().equals(next.version());
  }

  /** One question to storage. Its answer also serves the readers of the earlier ones. */
  private final class Question implements VersionChecks.Check, StorageRead {
    private final List<Reader> readers = new ArrayList<>(2);
    private final long sinceNanos = state.nowNanos();
    private boolean asked;
    private boolean sent;

    Question(Reader first) {
      readers.add(first);
    }

    void ask() {
      asked = true;
      if (previous == null) {
        fills.read(key(), this);
      } else {
        overlaps.ask(this);
      }
    }

    @Override
    public Key key() {
      return state.key();
    }

    @Override
    public void sending() {
      sent = true;
    }

    @Override
    public long nanosLeft(long nowNanos) {
      return Reader.nanosLeft(readers, nowNanos);
    }

    @Override
    public boolean isWanted() {
      return questions.contains(this);
    }

    @Override
    public void checked(@Nullable Stamp stamp) {
      if (stamp != null && stamp.version().equals(next.version())) {
        found(next);
      } else if (stamp != null && previous != null && stamp.version().equals(previous.version())) {
        found(previous);
      } else if (isWanted()) {
        fills.read(key(), this);
      }
    }

    @Override
    public void found(Stored stored) {
      int place = questions.indexOf(this);
      if (place < 0) {
        return;
      }
      if (isNext(stored)) {
        nextSeen = true;
        nextSeenNanos = state.nowNanos();
        state.answer(end(), seenNext(), nextSeenNanos);
      } else {
        List<Reader> served = takeReaders(place + 1);
        askNext();
        state.answer(served, stored.value() == null ? earlierAbsence : stored, previousSinceNanos);
      }
    }

    @Override
    public void declined(Decline why) {
      if (questions.remove(this)) {
        askNext();
        readers.forEach(reader -> reader.declined(why));
      }
    }
  }
}
