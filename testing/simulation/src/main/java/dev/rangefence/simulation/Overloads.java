package dev.rangefence.simulation;

import dev.rangefence.simulation.LoadedCluster.Shape;
import dev.rangefence.simulation.OverloadTrial.Figure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints a line for each {@link OverloadTrial} in each shape. */
@Command(
    name = "overloads",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Overloads simulated clusters. Exits with 1 if a target is missed.")
final class Overloads implements Callable<Integer> {
  /** Nine servers of one loop, nine of eight, and 36 of eight. */
  enum Size {
    SMALL(9, 1),
    MEDIUM(9, 8),
    LARGE(36, 8);

    private final int servers;
    private final int loops;

    Size(int servers, int loops) {
      this.servers = servers;
      this.loops = loops;
    }
  }

  @Option(names = "--trial", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<OverloadTrial> trials = List.of(OverloadTrial.values());

  @Option(names = "--size", split = ",", description = "SMALL, MEDIUM, LARGE: 9, 72, 288 loops.")
  private List<Size> sizes = List.of(Size.values());

  @Option(names = "--value-bytes", split = ",", description = "The sizes of values.")
  private List<Integer> valueBytes = List.of(500, 20_000);

  @Option(names = "--skewed", split = ",", arity = "1", description = "Whether keys are skewed.")
  private List<Boolean> skews = List.of(false, true);

  @Option(names = "--seed", description = "The seed of every trial.")
  private long seed = 1;

  @Override
  public Integer call() {
    Simulate.silenceLogs();
    boolean met = true;
    for (OverloadTrial trial : trials) {
      for (Shape shape : shapes()) {
        List<Figure> figures = trial.run(shape, seed);
        IO.println("%-12s %s %s".formatted(trial, shape, figures));
        met &= figures.stream().allMatch(Figure::met);
      }
    }
    return met ? 0 : 1;
  }

  private List<Shape> shapes() {
    List<Shape> shapes = new ArrayList<>();
    for (Size size : sizes) {
      for (int bytes : valueBytes) {
        skews.forEach(skewed -> shapes.add(new Shape(size.servers, size.loops, bytes, skewed)));
      }
    }
    return shapes;
  }
}
