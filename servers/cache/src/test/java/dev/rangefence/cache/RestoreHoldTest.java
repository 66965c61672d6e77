package dev.rangefence.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Prefix;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class RestoreHoldTest extends Story {
  private static final Request SCAN = new Request.Scan(Interval.ALL, null);

  @Test
  void whatWaitsForStorageAsARestoreBeginsIsRefused() {
    GatedStores stores = a.stores();
    List<Runnable> gates = List.of(stores.reads.shut(), stores.lists.shut(), stores.scans.shut());
    CompletableFuture<String> read = client.get("k");
    CompletableFuture<CacheMessage> listing =
        client.call(
            new Request.ListKeys(
                epoch(), false, false, new PageRequest(Prefix.of("{t}"), null, 9)));
    CompletableFuture<CacheMessage> scan = client.call(SCAN);
    settle();
    assertThat(List.of(read, listing, scan)).noneMatch(CompletableFuture::isDone);

    a.owner().restoring = true;
    gates.forEach(Runnable::run);

    assertThat(await(read)).isEqualTo("STORAGE_ERROR");
    assertThat(refusalOf(listing)).isEqualTo(Refusal.STORAGE_ERROR);
    assertThat(refusalOf(scan)).isEqualTo(Refusal.STORAGE_ERROR);
  }

  @Test
  void aServerThatHasYetToBeWelcomedHasItsClientsTryAgain() {
    a.owner().welcomed = false;

    assertThat(refusalOf(client.call(SCAN))).isEqualTo(Refusal.UNAVAILABLE);
  }

  private Refusal refusalOf(CompletableFuture<CacheMessage> reply) {
    return ((Reply.Refused) await(reply)).why();
  }
}
