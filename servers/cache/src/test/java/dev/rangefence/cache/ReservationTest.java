package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Prefix;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.Reply;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A server that has heard of no reservation goes by the reservation in storage (F11). */
final class ReservationTest extends Story {
  private static final String RESERVATION = Fronted.RESERVATION.toUtf8();

  @Test
  void anAbsenceIsNeitherLeasedNorRemembered() {
    committed(client.put("sql/t/deleted", null));
    world.runFor(Duration.ofSeconds(30));
    List<String> keys = List.of("sql/t/1", "sql/t/deleted");
    for (String key : keys) {
      assertThat(await(client.get(key))).isEqualTo("absent");
      assertThat(await(client.lease(key))).isFalse();
    }
    assertThat(await(client.lease("sqlite/1"))).isTrue();

    committed(client.put(RESERVATION, ""));

    assertThat(keys).extracting(key -> await(client.get(key))).containsOnly("STORAGE_ERROR");
  }

  @Test
  void aPageIsNeitherLeasedNorRemembered() {
    PageRequest page = new PageRequest(Prefix.of("sql/t/{1}"), null, 9);
    for (int time = 0; time < 2; time++) {
      assertThat(await(client.list(page, Version.ABSENT, true)).leased()).isFalse();
    }

    committed(client.put(RESERVATION, ""));

    assertThat(await(client.list(page, Version.ABSENT, true)).text()).isEqualTo("STORAGE_ERROR");
  }

  @Test
  void storedKeysWorkUntilThen() {
    committed(client.put("sql/mine", "v"));
    assertThat(await(client.get("sql/mine"))).isEqualTo("v");
    assertThat(await(client.lease("sql/mine"))).isTrue();

    committed(client.put(RESERVATION, ""));

    assertThat(((Reply.Refused) await(client.put("sql/t/1", "v"))).cause()).contains("--front");
    assertThat(stored("sql/t/1")).isEqualTo("absent");
  }

  @Test
  void theReservationCannotBeDeletedOnceTheKeysAreReserved() {
    a.cache().shared().fronting().reserve();
    committed(client.put(RESERVATION, "v"));

    assertThat(((Reply.Refused) await(client.put(RESERVATION, null))).cause())
        .contains("be deleted");
  }
}
