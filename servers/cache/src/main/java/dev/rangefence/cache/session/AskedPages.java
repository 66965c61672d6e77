package dev.rangefence.cache.session;

import dev.rangefence.cache.keys.Shards;
import dev.rangefence.cache.keys.flow.Decline;
import dev.rangefence.cache.keys.flow.PageReader;
import dev.rangefence.cache.keys.listings.Listings;
import dev.rangefence.cache.keys.listings.ReadyPage;
import dev.rangefence.cache.session.ReadCall.Miss;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Version;
import dev.rangefence.protocol.PageRequest;
import dev.rangefence.protocol.PageValue;
import dev.rangefence.protocol.Request;
import dev.rangefence.store.KeyPage;
import dev.rangefence.store.Stored;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a read that stand for pages. Each is answered as a value, with its digest for a
 * version (R7). Only its prefix's loop can read a page, so one that is not {@linkplain ReadyPage
 * ready} goes the way of a miss.
 */
final class AskedPages {
  static final AskedPages NONE = new AskedPages(0, false, 0);

  private final long secret;
  private final boolean wantsAges;
  private final @Nullable PageRequest[] byIndex;
  private int count;

  private AskedPages(long secret, boolean wantsAges, int keys) {
    this.secret = secret;
    this.wantsAges = wantsAges;
    this.byIndex = new PageRequest[keys];
  }

  AskedPages(Request.ReadWithPages request) {
    this(request.secret(), request.wantsAges(), request.read().asks().size());
    for (Request.PageAsk page : request.pages()) {
      count += isAt(page.index()) ? 0 : 1;
      byIndex[page.index()] = page.in(request.read());
    }
  }

  int count() {
    return count;
  }

  boolean isAt(int index) {
    return index < byIndex.length && byIndex[index] != null;
  }

  /** Null unless a page is asked for at {@code index}, and this loop may answer with it. */
  @Nullable ReadyPage ready(int index, Shards shards) {
    return isAt(index) ? shards.readyPage(Objects.requireNonNull(byIndex[index])) : null;
  }

  Version versionOf(Bytes page) {
    return PageValue.digest(page, secret);
  }

  void list(int index, ClientSession session, Miss miss) {
    PageRequest request = Objects.requireNonNull(byIndex[index]);
    session
        .shards()
        .list(
            request,
            new PageReader() {
              @Override
              public Object link() {
                return session;
              }

              @Override
              public long nanosLeft(long nowNanos) {
                return miss.nanosLeft(nowNanos);
              }

              @Override
              public boolean wantsAge() {
                return wantsAges;
              }

              @Override
              public boolean wantsLease() {
                return miss.wantsLease();
              }

              @Override
              public void mayLeaseWhile(BooleanSupplier offerStands) {
                miss.mayLeaseWhile(offerStands);
              }

              @Override
              public void found(KeyPage page, long sinceNanos) {
                Bytes value = Listings.valueOf(request.prefix(), page);
                miss.found(new Stored(versionOf(value), value), sinceNanos);
              }

              @Override
              public void declined(Decline why) {
                miss.declined(why);
              }
            });
  }
}
