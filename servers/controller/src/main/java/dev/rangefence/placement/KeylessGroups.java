package dev.rangefence.placement;

import dev.rangefence.core.time.Loop;
import dev.rangefence.placement.NodeReports.Lead;
import dev.rangefence.store.directory.GroupPoint;
import dev.rangefence.store.directory.NodeMessage.Acknowledged;
import dev.rangefence.store.directory.NodeMessage.GetAcknowledged;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Examines the replicas of groups that have no keys in the plan, and no leader to say if that is
 * true (G18). One that has acknowledged more than the plan knows of starts a dispute, and so does a
 * witness that has seen more. The plan takes a witness's point, so the replicas would then pass.
 *
 * <p>The plan's point lags, so a crash just after a group gave its last tablet away can look the
 * same. The dispute therefore ends once the group has a leader that agrees with the directory.
 */
final class KeylessGroups {
  /** Between two questions to one replica. */
  private static final Duration PAUSE = Duration.ofSeconds(2);

  private record Question(String node, int group) {}

  private final PlacementLeader leader;
  private final Loop loop;
  private final NodeReports reports;
  private final Plan plan;
  private final Set<Question> recent = new HashSet<>();

  /** The groups whose points witnesses have raised since they last had keys or a leader. */
  private final Set<Integer> witnessed = new HashSet<>();

  KeylessGroups(PlacementLeader leader, Loop loop) {
    this.leader = leader;
    this.loop = loop;
    this.reports = leader.reports;
    this.plan = reports.plan;
  }

  /** Call it before the plan takes the points. */
  void hear(List<GroupPoint> points) {
    points.stream().filter(this::isUnexplained).forEach(point -> witnessed.add(point.group()));
  }

  private boolean isUnexplained(GroupPoint point) {
    return point.index() > 0 && plan.groups.containsKey(point.group()) && isNews(point);
  }

  void review() {
    witnessed.removeIf(this::isExplained);
    for (GroupPlan group : List.copyOf(plan.groups.values())) {
      int id = group.id();
      Lead lead = reports.lead(group);
      if (plan.suspects(id)) {
        if (lead != null && lead.tablets().strays(id, plan.directory).isEmpty()) {
          leader.decide(plan.toggleSuspicion(id));
        }
      } else if (witnessed.contains(id) && isKeyless(id) && reports.hasHeardForARound()) {
        leader.decide(plan.toggleSuspicion(id));
      } else if (isKeyless(id)) {
        reports.holders().getOrDefault(id, List.of()).stream()
            .filter(node -> reports.hasTakenPart(node, id))
            .forEach(node -> ask(new Question(node, id)));
      }
    }
  }

  private boolean isExplained(int id) {
    GroupPlan group = plan.groups.get(id);
    return group == null || plan.routesTo(id) || reports.lead(group) != null;
  }

  private boolean isKeyless(int id) {
    GroupPlan group = plan.groups.get(id);
    return group != null
        && reports.lead(group) == null
        && !plan.routesTo(id)
        && reports.hasEveryPosition()
        && reports.ends.areGathered()
        && !reports.ends.known.knowOf(id);
  }

  private void ask(Question question) {
    int id = question.group();
    if (recent.add(question)) {
      leader
          .ask(question.node(), new GetAcknowledged(id), Acknowledged.class)
          .whenComplete((answer, _) -> {
            loop.schedule(PAUSE, () -> recent.remove(question));
            if (answer != null && isNews(answer.entry()) && isKeyless(id) && !plan.suspects(id)) {
              leader.decide(plan.toggleSuspicion(id));
            }
          });
    }
  }

  private boolean isNews(GroupPoint entry) {
    return !plan.pointOf(entry.group()).reaches(entry);
  }
}
