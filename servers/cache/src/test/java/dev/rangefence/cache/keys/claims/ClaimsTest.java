package dev.rangefence.cache.keys.claims;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.core.Prefix;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the lines and their wake-ups with the rule that they stand for, pair by pair. */
final class ClaimsTest {
  private static final class Holder implements Claims.Claimant {
    final long tenureId;
    final Set<Key> changed;
    final Set<Key> kept;
    final List<Prefix> prefixes;
    final Claims.Claim claim;
    boolean granted;

    Holder(Claims claims, Random random) {
      String tag = random.nextInt(5) == 0 ? "{u}" : "{t}";
      tenureId = random.nextInt(10) == 0 ? 2 : 1;
      changed = keys(random, tag, random.nextInt(3));
      kept = keys(random, tag, random.nextInt(4) / 2);
      prefixes = keys(random, tag, random.nextInt(5) / 2).stream().map(Prefix::new).toList();
      claim = claims.create(tenureId, Key.of(tag).position(), changed, kept, prefixes, this);
    }

    @Override
    public void granted() {
      assertThat(granted).isFalse();
      granted = true;
    }

    boolean conflictsWith(Holder other) {
      return tenureId == other.tenureId && (disturbs(other) || other.disturbs(this));
    }

    private boolean disturbs(Holder other) {
      return changed.stream()
          .anyMatch(key ->
              other.changed.contains(key)
                  || other.kept.contains(key)
                  || other.prefixes.stream().anyMatch(prefix -> prefix.matches(key)));
    }
  }

  @Test
  void aClaimIsGrantedExactlyWhenNoEarlierOneConflictsWithIt() {
    Random random = new Random(1);
    Claims claims = new Claims();
    List<Holder> live = new ArrayList<>();
    int followers = 0;
    for (int step = 0; step < 30_000; step++) {
      if (live.size() < random.nextInt(24)) {
        live.add(new Holder(claims, random));
        live.getLast().claim.submit();
      } else if (!live.isEmpty()) {
        live.remove(random.nextInt(live.size())).claim.release();
      }
      for (Holder holder : live) {
        assertThat(holder.granted).isEqualTo(rivals(live, holder).isEmpty());
        Claims.Claim next = holder.granted ? holder.claim.follower() : null;
        if (next != null && next.claimant() instanceof Holder follower) {
          followers++;
          assertThat(follower.changed).isEqualTo(holder.changed);
          List<Holder> rivals = rivals(live, follower);
          assertThat(rivals).startsWith(holder);
          assertThat(rivals.subList(1, rivals.size()))
              .allMatch(
                  passed -> !passed.granted && passed.kept.isEmpty() && passed.prefixes.isEmpty());
        }
      }
      claims.checkInvariants();
    }
    assertThat(followers).isPositive();
  }

  private static List<Holder> rivals(List<Holder> live, Holder holder) {
    return live.subList(0, live.indexOf(holder)).stream().filter(holder::conflictsWith).toList();
  }

  private static Set<Key> keys(Random random, String tag, int count) {
    return Stream.generate(() -> RandomKeys.under(tag, random, 3)).limit(count).collect(toSet());
  }
}
