package dev.rangefence.cache.owner;

import dev.rangefence.control.lease.Batch;
import dev.rangefence.control.lease.Deed;
import dev.rangefence.control.lease.LeaseMessage;
import dev.rangefence.control.lease.LeaseMessage.Installed;
import dev.rangefence.control.lease.LeaseMessage.Released;
import dev.rangefence.control.lease.LeaseMessage.Serving;
import dev.rangefence.control.lease.LeaseMessage.WantTokens;
import dev.rangefence.core.Token;
import dev.rangefence.core.time.Loop;
import java.util.function.Consumer;

/** What a server tells the controller about its ranges, in batches. One loop only. */
final class Confirmations {
  private final Batch<Deed> released;
  private final Batch<Deed> releasedUnprompted;
  private final Batch<Deed> installed;
  private final Batch<Deed> serving;
  private final Batch<Deed> wantTokens;
  private Token highestInStorage = Token.NONE;

  Confirmations(Loop loop, Consumer<LeaseMessage> controller) {
    released = new Batch<>(loop, deeds -> controller.accept(new Released(deeds, true)));
    releasedUnprompted = new Batch<>(loop, deeds -> controller.accept(new Released(deeds, false)));
    installed = new Batch<>(loop, deeds -> controller.accept(new Installed(deeds)));
    serving = new Batch<>(loop, deeds -> controller.accept(new Serving(deeds)));
    wantTokens =
        new Batch<>(loop, deeds -> controller.accept(new WantTokens(deeds, highestInStorage)));
  }

  void released(Deed deed, boolean prompted) {
    (prompted ? released : releasedUnprompted).add(deed);
  }

  void installed(Deed deed) {
    installed.add(deed);
  }

  void serving(Deed deed) {
    serving.add(deed);
  }

  void wantToken(Deed deed, Token above) {
    highestInStorage = highestInStorage.max(above);
    wantTokens.add(deed);
  }
}
