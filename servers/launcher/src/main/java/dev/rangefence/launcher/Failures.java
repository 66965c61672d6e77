package dev.rangefence.launcher;

import dev.rangefence.client.ConflictException;
import dev.rangefence.client.ReadException;
import dev.rangefence.client.RefusedException;
import dev.rangefence.client.UnknownOutcomeException;
import dev.rangefence.control.admin.AdminException;
import dev.rangefence.core.internal.Causes;
import dev.rangefence.node.StartupException;
import dev.rangefence.store.directory.StorageAdminException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns whatever ended a command into one line for the user, and an exit code. */
public final class Failures {
  private Failures() {}

  public static int reportUsage(ParameterException wrong) {
    CommandLine command = wrong.getCommandLine();
    if (!(command.getCommand() instanceof Callable)
        && !command.getSubcommands().isEmpty()
        && !(wrong instanceof UnmatchedArgumentException)) {
      command.usage(System.err);
      return Exit.USAGE;
    }
    say(wrong.getMessage() + LayeredSettings.originOf(wrong));
    UnmatchedArgumentException.printSuggestions(wrong, System.err);
    System.err.println("Try '" + command.getCommandSpec().qualifiedName() + " --help'.");
    return Exit.USAGE;
  }

  public static int report(Throwable thrown) {
    Throwable failure = Causes.unwrap(thrown);
    String why = String.valueOf(failure.getMessage());
    return switch (failure) {
      case CommandFailure e -> end(e.exitCode(), why);
      case IllegalArgumentException _ -> end(Exit.USAGE, why);
      case ConflictException _ -> end(Exit.NO, "conflict, not applied: " + why);
      case RefusedException _ -> end(Exit.REFUSED, "refused: " + why);
      case UnknownOutcomeException _ -> end(Exit.UNKNOWN, "outcome unknown: " + why);
      case AdminException e when e.kind() == AdminException.Kind.UNKNOWN -> unknown(why);
      case StorageAdminException e when e.kind() == StorageAdminException.Kind.UNKNOWN ->
          unknown(why);
      case NoSuchFileException _ -> end(Exit.USAGE, "no such file or folder: " + why);
      case FileAlreadyExistsException _ -> end(Exit.USAGE, "a file is in the way: " + why);
      case AccessDeniedException _ -> end(Exit.REFUSED, "permission denied: " + why);
      case AdminException _,
          StorageAdminException _,
          ReadException _,
          StartupException _,
          UncheckedIOException _,
          IOException _ ->
          end(Exit.REFUSED, why);
      default -> {
        System.getLogger("rangefence").log(Level.ERROR, "unexpected failure", failure);
        yield end(Exit.UNKNOWN, failure.toString());
      }
    };
  }

  private static int unknown(String why) {
    return end(Exit.UNKNOWN, "outcome unknown, it may or may not take effect: " + why);
  }

  private static int end(int exitCode, String message) {
    say(message);
    return exitCode;
  }

  private static void say(String message) {
    System.err.println("rangefence: " + message);
  }
}
