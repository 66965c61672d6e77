package dev.rangefence.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import dev.rangefence.client.ClientBuilder;
import dev.rangefence.client.RangefenceClient;
import dev.rangefence.client.Versioned;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.link.Role;
import dev.rangefence.mutation.Mutant;
import dev.rangefence.testkit.SimProcess;
import dev.rangefence.testkit.SimWorld;
import java.io.IOException;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.FileSystem;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * One client leases a key, and another of its process reads that copy. The process's loops then
 * stand still, so nobody drops the copy when the key is written. Only the reader's own look at the
 * lease keeps it from being served.
 */
public class SharedCopiesTest {
  private static final Key KEY = Key.of("acl:ada");
  private static final String STALE = "a client was served the other's stale copy";

  @Test
  void aCopyIsSharedOnlyWhileItsHoldersLeaseRuns() throws IOException {
    assertThat(failureOf()).isNull();
  }

  @Test
  void withTheHoldersLeaseCheckedAgainstAnOldClockTheCopyIsStale() {
    Mutant mutant =
        Mutant.replacingCalls(
            "client.copies.Lookups", "find", "find", SharedCopiesTest::findAMinuteAgo);

    assertThat(mutant.failureOf(SharedCopiesTest.class)).isEqualTo(STALE);
  }

  private static void findAMinuteAgo(CodeBuilder code) {
    code.pop2()
        .loadConstant(ofSeconds(60).toNanos())
        .lsub()
        .lconst_0()
        .invokevirtual(
            ClassDesc.of("dev.rangefence.client.copies.Lookups"),
            "find",
            MethodTypeDesc.ofDescriptor("(ILdev/rangefence/core/Key;JJ)Z"));
  }

  /** Plays the story, also for a {@link Mutant}. */
  public static @Nullable String failureOf() throws IOException {
    Simulate.silenceLogs();
    try (FileSystem disk = Jimfs.newFileSystem(Configuration.unix())) {
      SimCluster cluster = new SimCluster(new SimWorld(1), disk.getPath("/raft"), new Tally());
      try {
        return isServedAStaleCopy(cluster) ? STALE : null;
      } finally {
        cluster.close();
      }
    }
  }

  private static boolean isServedAStaleCopy(SimCluster cluster) {
    SimWorld world = cluster.world;
    world.runFor(ofSeconds(15));
    SimProcess admin = cluster.newProcess("admin", Role.CLIENT);
    SimProcess app = cluster.newProcess("app", Role.CLIENT);
    RangefenceClient writer = builderFor(admin).loop(admin.loop()).build();
    List<RangefenceClient> both = builderFor(app).buildOnEach(List.of(app.loop(), app.newLoop()));
    RangefenceClient holder = both.getFirst();
    RangefenceClient reader = both.getLast();
    world.await(writer.putAsync(KEY, Bytes.utf8("granted")));
    world.await(reader.ready());
    world.runFor(ofSeconds(1));
    for (int reads = 0; reads < 100 && holder.stats().local() == 0; reads++) {
      world.await(holder.getAsync(KEY));
      world.runFor(ofMillis(10));
    }

    app.pause();
    assertThat(reader.getAsync(KEY)).as("a read of the holder's copy").isCompleted();
    world.await(writer.putAsync(KEY, Bytes.utf8("revoked")));
    CompletableFuture<Versioned> late = reader.getAsync(KEY);
    app.resume();
    return !world.await(late).value().toUtf8().equals("revoked");
  }

  static ClientBuilder builderFor(SimProcess process) {
    return RangefenceClient.builder(List.of(SimWorld.addressOf("cache-1"))).network(process);
  }
}
