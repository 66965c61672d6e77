package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Version;
import dev.rangefence.core.link.ClusterVersion;
import dev.rangefence.core.link.Role;
import dev.rangefence.protocol.Condition;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import org.junit.jupiter.api.Test;

/**
 * A client of 0.4 answers no roll call, so nothing would order its last write if it were killed.
 */
final class OldWritersTest extends Story {
  private final RawClient old =
      new RawClient(
          world.process("old", Role.CLIENT).runRelease(ClusterVersion.V0_4), "a", a.clock());

  @Test
  void onlyItsWritesThatNameAVersionAreTaken() {
    var revoked = (Reply.Committed) await(client.put("acl", "none"));

    assertThat(((Reply.Refused) await(old.put("acl", "editor"))).why())
        .isEqualTo(Refusal.FORBIDDEN);
    assertThat(await(old.put("new", "editor", new Condition.IfVersion(Version.ABSENT))))
        .isInstanceOf(Reply.Refused.class);
    assertThat(await(old.get("acl"))).isEqualTo("none");
    committed(old.put("acl", "viewer", new Condition.IfVersion(revoked.version())));
  }
}
