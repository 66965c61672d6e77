package dev.rangefence.cache.owner;

import dev.rangefence.control.lease.Batch;
import dev.rangefence.control.lease.Claim;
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
  private final Batch<Claim> released;
  private final Batch<Claim> releasedUnprompted;
  private final Batch<Claim> installed;
  private final Batch<Claim> serving;
  private final Batch<Claim> wantTokens;
  private Token highestInStorage = Token.NONE;

  Confirmations(Loop loop, Consumer<LeaseMessage> controller) {
    released = new Batch<>(loop, claims -> controller.accept(new Released(claims, true)));
    releasedUnprompted =
        new Batch<>(loop, claims -> controller.accept(new Released(claims, false)));
    installed = new Batch<>(loop, claims -> controller.accept(new Installed(claims)));
    serving = new Batch<>(loop, claims -> controller.accept(new Serving(claims)));
    wantTokens =
        new Batch<>(loop, claims -> controller.accept(new WantTokens(claims, highestInStorage)));
  }

  void released(Claim claim, boolean prompted) {
    (prompted ? released : releasedUnprompted).add(claim);
  }

  void installed(Claim claim) {
    installed.add(claim);
  }

  void serving(Claim claim) {
    serving.add(claim);
  }

  void wantToken(Claim claim, Token above) {
    highestInStorage = highestInStorage.max(above);
    wantTokens.add(claim);
  }
}
