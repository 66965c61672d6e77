package dev.rangefence.tools;

import dev.rangefence.bench.BenchCommand;
import dev.rangefence.launcher.MoreCommands;
import dev.rangefence.verify.VerifyCommand;
import java.util.List;

/** Adds {@code verify} and {@code bench} to the command. */
public final class ToolCommands implements MoreCommands {
  @Override
  public List<Class<?>> commands() {
    return List.of(VerifyCommand.class, BenchCommand.class);
  }
}
