package dev.rangefence.placement;

import dev.rangefence.core.Interval;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What placement wants of one group.
 *
 * @param members the nodes that hold a replica, including one that is joining or leaving
 * @param leaving the member that goes once all the others are healthy voters
 * @param seed the tablets that a forming group starts with
 */
record GroupPlan(
    int id, Stage stage, List<String> members, @Nullable String leaving, List<Interval> seed) {
  static final int COPIES = 3;

  enum Stage {
    FORMING,
    ACTIVE,
    /** Its tablets are being moved away, so that it can end. */
    RETIRING
  }

  GroupPlan at(Stage next) {
    return new GroupPlan(id, next, members, leaving, List.of());
  }

  /** Adds {@code node}, in place of {@code replaced} if there is one. */
  GroupPlan with(String node, @Nullable String replaced) {
    return new GroupPlan(
        id, stage, Stream.concat(members.stream(), Stream.of(node)).toList(), replaced, seed);
  }

  /** Takes a member out, which completes a replacement or calls it off. */
  GroupPlan without(String node) {
    return new GroupPlan(
        id, stage, members.stream().filter(m -> !m.equals(node)).toList(), null, seed);
  }

  List<String> staying() {
    return members.stream().filter(member -> !member.equals(leaving)).toList();
  }
}
