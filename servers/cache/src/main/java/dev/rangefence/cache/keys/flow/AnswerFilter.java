package dev.rangefence.cache.keys.flow;

import dev.rangefence.core.Version;
import dev.rangefence.protocol.Trace;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.Stored;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Hears of a miss's answer before its reader does, and says whether the reader gets it. */
public interface AnswerFilter {
  boolean passesFound();

  boolean passesDecline(Decline why);

  default Reader before(Reader reader) {
    return new Reader() {
      @Override
      public Version held() {
        return reader.held();
      }

      @Override
      public long nanosLeft(long nowNanos) {
        return reader.nanosLeft(nowNanos);
      }

      @Override
      public boolean sparesTheOwner() {
        return reader.sparesTheOwner();
      }

      @Override
      public void waitsFor(Trace.Wait wait) {
        reader.waitsFor(wait);
      }

      @Override
      public void found(Stored stored, long sinceNanos) {
        if (passesFound()) {
          reader.found(stored, sinceNanos);
        }
      }

      @Override
      public void declined(Decline why) {
        if (passesDecline(why)) {
          reader.declined(why);
        }
      }
    };
  }

  default PageReader before(PageReader reader) {
    return new PageReader() {
      @Override
      public @Nullable Object link() {
        return reader.link();
      }

      @Override
      public long nanosLeft(long nowNanos) {
        return reader.nanosLeft(nowNanos);
      }

      @Override
      public boolean wantsAge() {
        return reader.wantsAge();
      }

      @Override
      public boolean wantsLease() {
        return reader.wantsLease();
      }

      @Override
      public void mayLeaseWhile(BooleanSupplier offerStands) {
        reader.mayLeaseWhile(offerStands);
      }

      @Override
      public void found(KeyPage page, long sinceNanos) {
        if (passesFound()) {
          reader.found(page, sinceNanos);
        }
      }

      @Override
      public void declined(Decline why) {
        if (passesDecline(why)) {
          reader.declined(why);
        }
      }
    };
  }
}
