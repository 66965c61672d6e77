package dev.rangefence.bench.workload;

import java.util.Iterator;

/** Once in every ten seconds, any traffic comes two to three times as fast for a second or two. */
public record Bursts(long seed) {
  private static final double CYCLE_SECONDS = 10;

  /** Shortens the gaps that fall into a burst, for operations that begin at {@code fromSecond}. */
  public Iterator<Operation> hurry(Iterator<Operation> steady, double fromSecond) {
    Draws draws = new Draws(~seed);
    Spells spells = new Spells(draws, CYCLE_SECONDS, 1, 2);
    return new Iterator<>() {
      private double second = fromSecond;
      private double edge = fromSecond;
      private double speed = 1;

      @Override
      public boolean hasNext() {
        return steady.hasNext();
      }

      @Override
      public Operation next() {
        Operation operation = steady.next();
        double before = second;
        double left = operation.gapNanos() / 1e9;
        while (second + left / speed >= edge) {
          left -= (edge - second) * speed;
          second = edge;
          edge = spells.nextEdge(second);
          speed =
              spells.contains(second) ? draws.between("speed", spells.cycleAt(second), 2, 3) : 1;
        }
        second += left / speed;
        return operation.after(Math.round((second - before) * 1e9));
      }
    };
  }
}
