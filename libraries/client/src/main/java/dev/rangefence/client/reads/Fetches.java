package dev.rangefence.client.reads;

import org.jspecify.annotations.Nullable;

/**
 * Where each key was last asked for and is still unanswered, so that further reads of it need not
 * ask too. It goes by a few bits of the hash, and so is only a guess. On the loop.
 */
final class Fetches {
  private static final int BUCKETS = 1024;
  private static final int CALLS = 256;
  private static final int NOWHERE = 0;

  /** The key's index in its request, counted from 1, times {@link #CALLS}, plus that one's seat. */
  private final int[] places = new int[BUCKETS];

  private final @Nullable KeysCall[] calls = new KeysCall[CALLS];
  private int lastSeat;

  /** Gives a request its seat, which a much later one may take over. */
  int seat(KeysCall call) {
    lastSeat = (lastSeat + 1) % CALLS;
    calls[lastSeat] = call;
    return lastSeat;
  }

  void leave(int seat, KeysCall call) {
    if (call.equals(calls[seat])) {
      calls[seat] = null;
    }
  }

  void asked(int keyHash, int seat, int index) {
    places[keyHash & (BUCKETS - 1)] = placeOf(seat, index);
  }

  void answered(int keyHash, int seat, int index) {
    if (places[keyHash & (BUCKETS - 1)] == placeOf(seat, index)) {
      places[keyHash & (BUCKETS - 1)] = NOWHERE;
    }
  }

  private static int placeOf(int seat, int index) {
    return (index + 1) * CALLS + seat;
  }

  @Nullable KeysCall callOf(int keyHash) {
    int place = places[keyHash & (BUCKETS - 1)];
    return place == NOWHERE ? null : calls[place % CALLS];
  }

  /** Negative if there is none. */
  int indexOf(int keyHash) {
    return places[keyHash & (BUCKETS - 1)] / CALLS - 1;
  }
}
