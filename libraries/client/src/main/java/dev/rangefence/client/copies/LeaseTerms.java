package dev.rangefence.client.copies;

import org.jspecify.annotations.Nullable;

/**
 * Numbers a client's {@link LeaseTerm}s, since a cell cannot hold a reference. A number is never
 * used again, and that of a term that has ended may find nothing. The loop writes, and any thread
 * reads.
 */
public final class LeaseTerms {
  static final long NONE = 0;

  private record Numbered(long number, LeaseTerm term) {}

  private volatile @Nullable Numbered[] places = new Numbered[4];
  private long lastNumber = NONE;

  @Nullable LeaseTerm get(long number) {
    @Nullable Numbered[] now = places;
    Numbered found = now[(int) number & (now.length - 1)];
    return found != null && found.number == number ? found.term : null;
  }

  long numberOf(LeaseTerm term) {
    for (int tries = 1; term.number == NONE; tries++) {
      int place = (int) ++lastNumber & (places.length - 1);
      Numbered occupant = places[place];
      if (occupant == null || occupant.term.hasEnded()) {
        term.number = lastNumber;
        places[place] = new Numbered(lastNumber, term);
      } else if (tries == places.length) {
        grow();
      }
    }
    return term.number;
  }

  private void grow() {
    @Nullable Numbered[] doubled = new Numbered[2 * places.length];
    for (Numbered each : places) {
      if (each != null) {
        doubled[(int) each.number & (doubled.length - 1)] = each;
      }
    }
    places = doubled;
  }
}
