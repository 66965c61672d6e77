package dev.rangefence.bench.load;

import java.util.stream.IntStream;

/**
 * The clients that one generator process plays: of {@code total}, every one whose number leaves
 * {@code process} when it is divided by {@code processes}.
 */
public record Clients(int total, int process, int processes) {
  public static Clients all(int total) {
    return new Clients(total, 0, 1);
  }

  int[] numbers() {
    return IntStream.range(0, total).filter(client -> client % processes == process).toArray();
  }

  /** This process's part of the load. */
  double share() {
    return (double) numbers().length / total;
  }

  /** This process's part of the cores that all may use. */
  public int cores() {
    return Math.max(1, Runtime.getRuntime().availableProcessors() / processes);
  }
}
