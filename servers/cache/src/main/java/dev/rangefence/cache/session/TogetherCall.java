package dev.rangefence.cache.session;

import dev.rangefence.cache.keys.Decline;
import dev.rangefence.cache.keys.Fronting;
import dev.rangefence.cache.keys.Futures;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Fronted;
import dev.rangefence.core.link.Link;
import dev.rangefence.protocol.CacheMessage;
import dev.rangefence.protocol.CacheStats;
import dev.rangefence.protocol.Refusal;
import dev.rangefence.protocol.Reply;
import dev.rangefence.protocol.Request;
import java.util.List;
import java.util.stream.IntStream;

/** Reads fronted keys in one statement, and keeps nothing (F6). On its link's loop. */
final class TogetherCall {
  private final ClientSession session;
  private final long call;
  private final Request.ReadTogether request;

  TogetherCall(ClientSession session, long call, Request.ReadTogether request) {
    this.session = session;
    this.call = call;
    this.request = request;
  }

  void start() {
    Fronting fronting = session.shared().fronting();
    List<Key> keys = request.keys();
    if (keys.isEmpty() || !keys.stream().allMatch(fronting::covers)) {
      session.refuse(call, Refusal.UNSUPPORTED);
      return;
    }
    Decline objection = fronting.objection();
    if (objection != null) {
      session.refuse(call, objection);
      return;
    }
    long bytes = keys.stream().mapToLong(key -> 2L * key.length() + 128).sum();
    if (!session.shards().waitingRequests().tryTake(bytes)) {
      session.refuse(call, Decline.OVERLOADED);
      return;
    }
    session.shared().counters().add(CacheStats.Count.STORAGE_READS, keys.size());
    Futures.whenDone(
        fronting.store().readTogether(keys),
        session.link().loop(),
        (values, failure) -> {
          session.shards().waitingRequests().release(bytes);
          if (values == null) {
            session.refuse(call, Decline.after(failure));
          } else if (session.mayAnswer(call, request)) {
            answer(values);
          }
        });
  }

  private void answer(List<Bytes> values) {
    Link<CacheMessage> link = session.link();
    if (!link.hasRoomFor(values.stream().mapToInt(Bytes::length).sum())) {
      session.refuse(call, Decline.OVERLOADED);
      return;
    }
    Version version = Fronted.freshVersion(false, link.loop().random());
    List<Reply.Row> rows =
        IntStream.range(0, values.size())
            .mapToObj(i -> new Reply.Row(request.keys().get(i), version, values.get(i)))
            .toList();
    link.send(call, new Reply.Page(rows, false));
  }
}
