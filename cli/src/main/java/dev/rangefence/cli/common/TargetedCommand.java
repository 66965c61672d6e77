package dev.rangefence.cli.common;

import dev.rangefence.launcher.Exit;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** A command about one cluster. It has succeeded if {@link #run} returns. */
public abstract class TargetedCommand implements Callable<Integer> {
  @Mixin(name = Target.MIXIN)
  protected Target target;

  protected abstract void run() throws Exception;

  @Override
  public final Integer call() throws Exception {
    run();
    return Exit.DONE;
  }
}
