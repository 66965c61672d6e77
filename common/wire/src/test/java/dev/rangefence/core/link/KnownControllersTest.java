package dev.rangefence.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

final class KnownControllersTest {
  private static final Address SEED = new Address("seed", 1);
  private static final Address OLD = new Address("old", 1);
  private static final Address PRESENT = new Address("present", 1);

  private final KnownControllers known = new KnownControllers();

  @Test
  void aControllerThatDoesNotLeadOnlyAdds() {
    known.replace(List.of(PRESENT));
    known.add(List.of(OLD));
    assertThat(known.and(List.of(SEED))).containsExactly(PRESENT, OLD, SEED);

    known.replace(List.of(PRESENT));
    assertThat(known.and(List.of(SEED))).containsExactly(PRESENT, SEED);
  }

  @Test
  void aDeposedLeaderDoesNotDisplaceThoseLastSeenAtWork() {
    known.onSignOfLife(List.of(PRESENT));
    known.replace(List.of(OLD));

    assertThat(known.and(List.of())).containsExactly(PRESENT, OLD);
  }
}
