package dev.rangefence.store.directory;

import dev.rangefence.core.time.Loop;
import dev.rangefence.store.directory.PlacementMessage.Points;
import dev.rangefence.store.directory.PlacementMessage.Promises;
import dev.rangefence.store.directory.PlacementMessage.Receipt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link Witness} in touch with placement: reports its points, and makes the promises that
 * come back. The next report returns the reply's receipt, with the points of the groups that the
 * reply asked about, which shows placement that those points were read after the promises.
 */
public final class WitnessReporter implements AutoCloseable {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** By then placement has dropped the witness. */
  private static final Duration SILENCE = Duration.ofSeconds(6);

  private static final int MAX_UNASKED_POINTS = 64;

  private final Witness witness;
  private final PlacementCaller placement;
  private final Loop loop;
  private final Duration pause;
  private final Map<Integer, GroupPoint> reported = new HashMap<>();
  private List<GroupPoint> asked = List.of();
  private @Nullable Receipt receipt;
  private volatile long answeredNanos;
  private volatile boolean closed;

  private WitnessReporter(Witness witness, PlacementCaller placement, Loop loop, Duration pause) {
    this.witness = witness;
    this.placement = placement;
    this.loop = loop;
    this.pause = pause;
    this.answeredNanos = loop.clock().nanos();
  }

  /**
   * Starts to report, from any thread. Closing the reporter closes {@code placement}.
   *
   * @param pause how long placement may hold each reply, while nobody has a question
   */
  public static WitnessReporter start(
      Witness witness, PlacementCaller placement, Loop loop, Duration pause) {
    WitnessReporter reporter = new WitnessReporter(witness, placement, loop, pause);
    loop.execute(reporter::report);
    return reporter;
  }

  /** Says so if this witness cannot report. For any thread. */
  public Optional<String> trouble() {
    return loop.clock().nanos() - answeredNanos < SILENCE.toNanos()
        ? Optional.empty()
        : Optional.of(
            "this node cannot tell the controllers how far storage has come: none of "
                + placement.controllers()
                + " answers as the leader of placement");
  }

  @Override
  public void close() {
    closed = true;
    placement.close();
  }

  private void report() {
    List<GroupPoint> points = new ArrayList<>();
    asked.forEach(question -> points.add(witness.pointOf(question.group())));
    points.addAll(someNews());
    placement
        .call(new Points(receipt, witness.isEnrolled(), points, pause), TIMEOUT)
        .whenComplete((reply, _) -> {
          if (closed) {
            return;
          }
          if (reply instanceof Promises promises) {
            points.forEach(point -> reported.put(point.group(), point));
            keep(promises);
          } else {
            loop.schedule(RETRY_PAUSE, this::report);
          }
        });
  }

  private void keep(Promises promises) {
    if (receipt == null || receipt.leader() != promises.receipt().leader()) {
      reported.clear(); // The new leader may lack what the last one heard.
    }
    answeredNanos = loop.clock().nanos();
    receipt = promises.receipt();
    asked = promises.groups();
    asked.forEach(question -> witness.promise(question.group(), question.promisedTerm()));
    if (promises.enrolled()) {
      witness.enrol();
    }
    report();
  }

  /** In a large cluster each witness reports a random few, and together they cover every group. */
  private List<GroupPoint> someNews() {
    List<GroupPoint> all = new ArrayList<>(witness.points());
    all.removeIf(point -> point.equals(reported.get(point.group())));
    if (all.size() <= MAX_UNASKED_POINTS) {
      return all;
    }
    Collections.shuffle(all, loop.random());
    return all.subList(0, MAX_UNASKED_POINTS);
  }
}
