package dev.rangefence.simulation;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.client.Condition;
import dev.rangefence.client.WriteOutcome;
import dev.rangefence.client.WriteOutcome.Committed;
import dev.rangefence.client.WriteOutcome.Conflict;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.link.Role;
import dev.rangefence.store.directory.StorageAdmin;
import dev.rangefence.testkit.SimProcess;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An absence's stamp has the guard's token, so a lost guard fails checks until it is replaced. */
class LostGuardStoriesTest extends WriteStory {
  private void dropGuards(boolean floorToo) {
    SimProcess operator = world.process("storage-operator", Role.CLIENT);
    world.await(
        new StorageAdmin(operator, operator.loop(), cluster.controllerAddresses())
            .dropGuards(floorToo));
  }

  private Version read(Key key) {
    return world.await(app.getAsync(key)).version();
  }

  private WriteOutcome grant(Key key, Version seen) {
    return world.await(app.write(key, Bytes.utf8("editor"), Condition.ifVersion(seen)));
  }

  /** The keys fall into all ranges, so the owners' own search for lost guards cannot be in time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFirstGrantNeedsOneMoreReadAtMost(boolean floorToo) {
    var keys = IntStream.range(0, 20).mapToObj(number -> Key.of("grant " + number)).toList();
    keys.forEach(this::read);
    world.runFor(ofMillis(300));
    dropGuards(floorToo);

    for (Key key : keys) {
      if (!(grant(key, read(key)) instanceof Committed)) {
        assertThat(grant(key, read(key))).isInstanceOf(Committed.class);
      }
    }
  }

  @Test
  void theWaitDoesNotHideADelete() {
    Key key = Key.of("grant");
    Version seen = read(key);
    world.await(other.deleteAsync(key));
    move(ACL, "cache-2");
    dropGuards(true); // The new floor is then as high as that move's token, and above the key's.

    assertThat(grant(key, seen)).isInstanceOf(Conflict.class);
    assertThat(grant(key, read(key))).isInstanceOf(Committed.class);
  }
}
