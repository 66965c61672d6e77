package dev.rangefence.cache.crowds;

import dev.rangefence.cache.keys.flow.AnswerFilter;
import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.Reader;
import java.util.concurrent.atomic.AtomicBoolean;

/** A repeater's reader, who may wait for both the owner and storage. The first answer counts. */
final class Waiter implements AnswerFilter {
  /** Storage answers on another thread. */
  private final AtomicBoolean answered = new AtomicBoolean();

  private final Reader reader;
  private boolean atStorage;

  Waiter(Reader reader) {
    this.reader = reader;
  }

  Reader reader() {
    return before(reader);
  }

  /** True only the first time. */
  boolean turnsToStorage() {
    boolean first = !atStorage;
    atStorage = true;
    return first;
  }

  boolean isAnswered() {
    return answered.get();
  }

  @Override
  public boolean passesFound() {
    return !answered.getAndSet(true);
  }

  @Override
  public boolean passesDecline(Decline why) {
    return passesFound();
  }
}
