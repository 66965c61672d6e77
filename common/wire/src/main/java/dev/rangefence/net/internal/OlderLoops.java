package dev.rangefence.net.internal;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;

/**
 * Does for Netty 4.1 what {@link LastingLoops} does for 4.2.
 *
 * <p>Those loops cannot be extended, and cannot start again once an error has left their {@code
 * run}. So a loop's first task calls {@code run} itself, where it can catch the error. The outer
 * call goes on only when the loop shuts down.
 */
public final class OlderLoops {
  private OlderLoops() {}

  /** Takes a group that has no channel or task yet. */
  public static EventLoopGroup makeLasting(EventLoopGroup group) {
    Method run;
    try {
      run = SingleThreadEventExecutor.class.getDeclaredMethod("run");
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException("this release of Netty is not supported", e);
    }
    run.setAccessible(true);
    for (EventExecutor loop : group) {
      loop.execute(() -> runToTheEnd(loop, run));
    }
    return group;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Any other error ends the loop, as on 4.2.
  private static void runToTheEnd(EventExecutor loop, Method run) {
    while (!loop.isShuttingDown()) {
      try {
        run.invoke(loop);
      } catch (OutOfMemoryError full) {
        NettyLoop.report(full); // There was no room to wrap it.
      } catch (InvocationTargetException | IllegalAccessException thrown) {
        if (thrown.getCause() instanceof OutOfMemoryError full) {
          NettyLoop.report(full);
        } else {
          loop.shutdownGracefully(0, 0, SECONDS);
          NettyLoop.report(thrown);
        }
      }
    }
  }
}
