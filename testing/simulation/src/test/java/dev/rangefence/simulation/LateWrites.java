package dev.rangefence.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import dev.rangefence.client.RangefenceClient;
import dev.rangefence.core.Key;
import dev.rangefence.gateway.SimGateway;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One seed of rule C13. Programs read through two gateways and then write, in every form that Redis
 * clients can send, the unsafe ones included. Each write arrives up to three times, up to 5 s late,
 * on new connections to either gateway, while ranges move, gateways stall and a server crashes.
 *
 * <p>The check uses only when each command was sent and how it was answered, and no versions.
 */
public final class LateWrites extends WriteStory {
  private static final List<String> GATEWAYS = List.of("gateway-1", "gateway-2");
  private static final List<String> TAGS = List.of("{a}", "{b}", "{c}");
  private static final int FAULTS = 6;

  /** So that a seed in which little gets through does not pass for a test. */
  private static final int LEAST_OF_EACH_OUTCOME = 20;

  private record Write(int number, String text, List<String> keys, long readNanos) {}

  private record Commit(Write write, long sentNanos, long answeredNanos) {}

  private final RandomGenerator random = world.random();
  private final List<SimGateway> gateways = new ArrayList<>();
  private final List<Commit> commits = new ArrayList<>();
  private int writes;
  private int conflicts;
  private boolean stopped;

  private LateWrites(long seed) {
    super(seed);
  }

  /** Says what {@code seed} breaks, or null. It takes only JDK types, for other class loaders. */
  public static @Nullable String failureOf(long seed) throws IOException {
    LateWrites story = new LateWrites(seed);
    story.start();
    try {
      story.play();
      return story.judge();
    } finally {
      story.end();
    }
  }

  private void play() {
    for (String name : GATEWAYS) {
      RangefenceClient client = client(name);
      gateways.add(new SimGateway(cluster.process(name).loop(), client));
    }
    beginProgram();
    for (int i = 0; i < FAULTS; i++) {
      String gateway = pick(GATEWAYS);
      switch (random.nextInt(4)) {
        case 0 -> cluster.process(gateway).pause();
        case 1 -> world.wires().hold(gateway, pick(cluster.caches));
        case 2 -> world.wires().hold(pick(cluster.caches), gateway);
        default -> move(Key.of(pick(TAGS)), pick(cluster.caches));
      }
      world.runFor(ofMillis(random.nextInt(3000)));
      cluster.process(gateway).resume();
      world.wires().heal();
    }
    cluster.kill(pick(cluster.caches));
    world.runFor(ofSeconds(5));
    stopped = true;
    world.runFor(ofSeconds(8));
  }

  private void beginProgram() {
    if (stopped) {
      return;
    }
    String tag = pick(TAGS);
    List<String> keys =
        pick(List.of(List.of(tag + "x"), List.of(tag + "y"), List.of(tag + "x", tag + "y")));
    Map<String, String> versions = new TreeMap<>();
    CompletableFuture<?> reads = completedFuture(null);
    for (String key : keys) {
      reads =
          reads
              .thenCompose(_ -> versionOf(key))
              .thenAccept(found -> found.ifPresent(version -> versions.put(key, version)));
    }
    reads.thenRun(() -> {
      if (versions.size() == keys.size()) {
        sendCopies(new Write(++writes, textOf(versions), keys, world.nowNanos()));
      }
    });
    world.after(ofMillis(random.nextInt(80)), this::beginProgram);
  }

  /** By any of the three ways in which the gateway shows one. */
  private CompletableFuture<Optional<String>> versionOf(String key) {
    String ask = pick(List.of("RF.GET %s EXACT", "RF.GET %s", "RF.CAD %s 1"));
    return pick(gateways)
        .send(ask.replace("%s", key))
        .thenApply(reply -> {
          if (reply.getFirst().startsWith("-CONFLICT")) {
            return Optional.of(reply.getFirst().split(" ", -1)[1]);
          }
          return reply.size() > 1 ? Optional.of(reply.getLast()) : Optional.empty();
        });
  }

  private String textOf(Map<String, String> versions) {
    List<String> clauses = new ArrayList<>();
    versions.forEach((key, version) ->
        clauses.add(
            random.nextBoolean()
                ? "CAS " + key + " " + version + " granted"
                : "CAD " + key + " " + version));
    String keys = String.join(" ", versions.keySet());
    String sets =
        "MSET " + versions.keySet().stream().map(key -> key + " granted").collect(joining(" "));
    return switch (random.nextInt(12)) {
      case 0 -> sets;
      case 1 -> "DEL " + keys;
      case 2 -> "MULTI\n" + sets + "\nEXEC";
      default ->
          clauses.size() == 1 && random.nextBoolean()
              ? "RF." + clauses.getFirst()
              : "RF.BATCH " + String.join(" ", clauses);
    };
  }

  private void sendCopies(Write write) {
    for (int i = random.nextInt(3); i >= 0; i--) {
      world.after(ofMillis(random.nextInt(5000) >> random.nextInt(12)), () -> send(write));
    }
  }

  private void send(Write write) {
    long sentNanos = world.nowNanos();
    pick(gateways)
        .send(write.text)
        .thenAccept(reply -> {
          conflicts += reply.getFirst().startsWith("-CONFLICT") ? 1 : 0;
          if (reply.stream().noneMatch(line -> line.startsWith("-") || line.equals("*-1"))) {
            commits.add(new Commit(write, sentNanos, world.nowNanos()));
          }
        });
  }

  private @Nullable String judge() {
    for (int i = 0; i < commits.size(); i++) {
      Commit later = commits.get(i);
      for (Commit earlier : commits.subList(0, i)) {
        if (earlier.write.equals(later.write)) {
          return "a write was applied twice: " + later;
        } else if (!Collections.disjoint(earlier.write.keys, later.write.keys)
            && earlier.sentNanos > later.write.readNanos
            && earlier.answeredNanos < later.sentNanos) {
          return "a write was applied over an unseen one: " + later + " over " + earlier;
        }
      }
    }
    return Math.min(commits.size(), conflicts) < LEAST_OF_EACH_OUTCOME
        ? "too little happened: " + commits.size() + " commits, " + conflicts + " conflicts"
        : null;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
