package dev.rangefence.cli.admin;

import dev.rangefence.cli.common.Target;
import dev.rangefence.core.Address;
import dev.rangefence.launcher.CommandFailure;
import dev.rangefence.launcher.Exit;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** To replace a controller, add the new one and then remove the old one. */
@Command(name = "controllers", description = "Change the group of controllers while it runs.")
public final class ControllersCommand {
  @Command(description = "Make a running controller a voter, once it has caught up.")
  void add(
      @Mixin(name = Target.MIXIN) Target target,
      @Parameters(paramLabel = "HOST:PORT", description = "Its address.") Address controller) {
    target.admin().addController(controller).join();
  }

  @Command(description = "Take a controller out of the group. It need not be running.")
  void remove(
      @Mixin(name = Target.MIXIN) Target target,
      @Parameters(paramLabel = "HOST:PORT", description = "Its address.") Address controller) {
    // For the controllers a removal is safe to repeat, so any unknown address counts as removed.
    List<Address> voters = target.admin().status().join().controllers();
    target.admin().removeController(controller).join();
    if (!voters.contains(controller)) {
      throw new CommandFailure(
          Exit.NO, controller + " was not among the controllers, which are " + voters);
    }
  }
}
