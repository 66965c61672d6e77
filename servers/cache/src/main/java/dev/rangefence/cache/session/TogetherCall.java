package dev.rangefence.cache.session;

import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.Futures;
import dev.rangefence.cache.keys.fronted.Fronting;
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

/** Reads fronted keys in one statement, and keeps nothing (F6). On its link's loop. */
final class TogetherCall {
  /** The real keys and their values might not fit in one frame. */
  private static final Key ANY_KEY = Key.of(Fronted.PREFIX);

  private final ClientSession session;
  private final long call;
  private final Request request;

  TogetherCall(ClientSession session, long call, Request request) {
    this.session = session;
    this.call = call;
    this.request = request;
  }

  void start(List<Key> keys) {
    Fronting fronting = session.shared().fronting();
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
        values.stream().map(value -> new Reply.Row(ANY_KEY, version, value)).toList();
    link.send(call, new Reply.Page(rows, false));
  }
}
