package dev.rangefence.verify.scenario;

import dev.rangefence.verify.scenario.operators.Failover;
import dev.rangefence.verify.scenario.operators.Operators;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** Every scenario. As an iterable, their names. */
public final class Scenarios implements Iterable<String> {
  private static final List<Scenario> ALL =
      List.of(
          new StalledWrite(),
          new Churn(),
          new GuardLoss(),
          new OwnerCrash(),
          new ControllerOutage(),
          new MassTakeover(),
          new Snapshots(),
          new Chaos(),
          new Traps(),
          new Operators(),
          new Failover(),
          new ThousandServers(),
          new Overload(),
          new Surplus(),
          new ColdKeys(),
          new Rebalance(),
          new RollingRestart(),
          new Upgrade());

  public static Optional<Scenario> named(String name) {
    return ALL.stream().filter(scenario -> scenario.name().equals(name)).findFirst();
  }

  @Override
  public Iterator<String> iterator() {
    return ALL.stream().map(Scenario::name).iterator();
  }
}
