package dev.rangefence.core.internal;

import java.lang.System.Logger;
import java.util.ResourceBundle;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The logger of all code that a linked server runs, since its application's own may block. */
public final class Log implements Logger {
  private static volatile Executor writer = Runnable::run;

  private final Logger target;

  private Log(Logger target) {
    this.target = target;
  }

  public static Logger named(String name) {
    return new Log(System.getLogger(name));
  }

  /** From now on, {@code executor} passes each line on, and not the thread that logs it. */
  public static void writeOn(Executor executor) {
    writer = executor;
  }

  @Override
  public String getName() {
    return target.getName();
  }

  @Override
  public boolean isLoggable(Level level) {
    return target.isLoggable(level);
  }

  @Override
  public void log(
      Level level, @Nullable ResourceBundle bundle, String message, @Nullable Throwable thrown) {
    if (isLoggable(level)) {
      writer.execute(() -> target.log(level, bundle, message, thrown));
    }
  }

  @Override
  public void log(
      Level level, @Nullable ResourceBundle bundle, String format, Object @Nullable ... values) {
    if (isLoggable(level)) {
      writer.execute(() -> target.log(level, bundle, format, values));
    }
  }
}
