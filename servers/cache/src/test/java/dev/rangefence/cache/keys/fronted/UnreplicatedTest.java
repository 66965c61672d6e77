package dev.rangefence.cache.keys.fronted;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.store.FrontedStore.Filled;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The database writes steadily, and its standby is always one record behind. */
class UnreplicatedTest {
  private static final long GENERATION = 1;

  private final Unreplicated unreplicated = new Unreplicated();
  private long written = 1;

  @Test
  void aKeyIsKeptAtItsSecondMiss() {
    assertThat(keptInOnePassOver(1000)).isZero();
    assertThat(keptInOnePassOver(1000)).isEqualTo(1000);
  }

  @Test
  @ExpectedToFail(
      value = "each first miss is forgotten before the second comes",
      withExceptions = AssertionError.class)
  void aKeyIsKeptAtItsSecondMissThoughManyKeysAreReadInTurn() {
    keptInOnePassOver(20_000);
    assertThat(keptInOnePassOver(20_000)).isEqualTo(20_000);
  }

  private int keptInOnePassOver(int keys) {
    int kept = 0;
    for (int i = 0; i < keys; i++) {
      written++;
      Filled filled = new Filled(Bytes.EMPTY, GENERATION, written, written - 1);
      if (unreplicated.admit(Key.of("sql/acl/" + i), GENERATION, filled)) {
        kept++;
      }
    }
    return kept;
  }
}
