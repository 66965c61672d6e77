package dev.rangefence.core.link;

import dev.rangefence.core.internal.Log;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import org.jspecify.annotations.Nullable;

/** Hands one link's requests to a service, and sends back the replies. */
final class ServiceReceiver<M> implements Receiver<M> {
  private static final Logger LOG = Log.named(ServiceReceiver.class.getName());
  private static final int MAX_OPEN_REQUESTS = 8192;

  private final Service<M> service;
  private final Link<M> link;
  private int open;

  ServiceReceiver(Service<M> service, Link<M> link) {
    this.service = service;
    this.link = link;
  }

  @Override
  public void onMessage(long call, M request) {
    if (++open == MAX_OPEN_REQUESTS) {
      link.pauseReads(true);
    }
    service
        .handle(link.peer(), request)
        .whenComplete((reply, failure) -> link.loop().run(() -> finish(call, reply, failure)));
  }

  private void finish(long call, @Nullable M reply, @Nullable Throwable failure) {
    if (open-- == MAX_OPEN_REQUESTS) {
      link.pauseReads(false);
    }
    if (reply == null) {
      abandon(failure);
    } else if (call != 0) {
      try {
        link.send(call, reply);
      } catch (IllegalArgumentException tooLarge) {
        abandon(tooLarge);
      }
    }
  }

  private void abandon(@Nullable Throwable failure) {
    LOG.log(Level.WARNING, "a request from " + link.peer().name() + " failed", failure);
    link.close();
  }
}
