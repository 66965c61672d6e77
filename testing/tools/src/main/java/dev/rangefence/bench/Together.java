package dev.rangefence.bench;

import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.commons.lang3.exception.ExceptionUtils;

/** Prepares several systems at once. Nothing that is timed may be done so. */
final class Together {
  /** What is done with each. */
  interface Work<T> {
    void on(T one) throws IOException;
  }

  private Together() {}

  /** Waits for all to end, even if one fails. */
  static <T> void forEach(Collection<T> all, Work<T> work) throws IOException {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<T> result :
          threads.invokeAll(
              all.stream()
                  .<Callable<T>>map(one ->
                      () -> {
                        work.on(one);
                        return one;
                      })
                  .toList())) {
        if (result.state() == Future.State.FAILED) {
          throw ExceptionUtils.asRuntimeException(result.exceptionNow());
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while preparing the systems", e);
    }
  }
}
