package dev.rangefence.simulation;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.cache.CacheSettings;
import dev.rangefence.control.admin.AdminClient;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.controller.ControllerSettings;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A move's target offers its token to the old owner (M7), and then hears of a merge, whose fresh
 * token counts as fenced. Random faults do not reach that moment.
 */
public final class OfferedGuardStory {
  private static final Key KEY = Key.of("key");
  private static final String OWNER = "cache-1";
  private static final String TARGET = "cache-2";

  private final SimWorld world;
  private final SimCluster cluster;
  private final AdminClient admin;

  private OfferedGuardStory(SimWorld world, Path disk) {
    this.world = world;
    ControllerSettings settings = ControllerSettings.defaults().withRanges(1).withSharder(false);
    CacheSettings cache = new CacheSettings(16 << 20, 1, CacheSettings.defaults().handoverBytes());
    this.cluster =
        new SimCluster(world, disk, new Tally(), new SimCluster.Shape(2, settings, cache));
    SimProcess operator = world.process("operator", Role.CLIENT);
    this.admin = new AdminClient(operator, operator.loop(), cluster.controllerAddresses());
  }

  /** Says what {@code seed} breaks, or null. It takes only JDK types, for other class loaders. */
  public static @Nullable String failureOf(long seed) {
    try (FileSystem disk = Jimfs.newFileSystem(Configuration.unix())) {
      OfferedGuardStory story = new OfferedGuardStory(new SimWorld(seed), disk.getPath("/raft"));
      try {
        story.play();
      } finally {
        story.cluster.close();
      }
      return null;
    } catch (IOException | RuntimeException | AssertionError failure) {
      return failure.toString();
    }
  }

  private void play() {
    long position = KEY.position();
    run(8000);
    world.await(admin.split(position));
    world.await(admin.split(position + 1));
    world.await(admin.move(position - 1, TARGET));
    world.await(admin.move(position, OWNER));

    var wires = world.wires();
    wires.holdAt(TARGET, "*", LeaseMessage.Released.class::isInstance);
    wires.onNext(
        LeaseMessage.Installed.class::isInstance, () -> wires.hold("controller-*", "cache-*"));
    admin.move(position, TARGET);
    run(2200);
    world.await(admin.merge(position));

    wires.hold("storage-*", OWNER); // It serves on storage's last word.
    wires.hold("controller-*", OWNER);
    wires.release("controller-*", "cache-*");
    wires.releaseTraps();
    run(3000);
  }

  private void run(int millis) {
    for (int passed = 0; passed < millis; passed += 20) {
      world.runFor(Duration.ofMillis(20));
      cluster.checkOwners(KEY);
    }
  }
}
