package dev.rangefence.verify.scenario;

import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Lets a {@link ChildProcess} be paused at the worst moment, which a signal alone would never hit:
 * a call stops just before it is made, says so, and goes on when it is told to. It does so once a
 * process.
 */
final class PausePoint {
  private static final AtomicBoolean ARMED = new AtomicBoolean(true);

  private PausePoint() {}

  /** Wraps {@code real}, and stops a call of {@code method} that has an argument which matches. */
  @SuppressWarnings("unchecked") // The proxy implements the interface of T.
  static <T> T before(Class<? super T> type, T real, String method, Predicate<Object> matches) {
    return (T)
        Proxy.newProxyInstance(
            type.getClassLoader(),
            // A server treats a store by all that it is, such as a database that can be restored.
            Stream.concat(Stream.of(type), Arrays.stream(real.getClass().getInterfaces()))
                .distinct()
                .toArray(Class<?>[]::new),
            (_, called, arguments) -> {
              if (called.getName().equals(method)
                  && Arrays.stream(arguments).anyMatch(matches)
                  && ARMED.getAndSet(false)) {
                IO.println("at the pause point");
                IO.readln();
              }
              return called.invoke(real, arguments);
            });
  }
}
