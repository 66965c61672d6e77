package dev.rangefence.cli;

import dev.rangefence.bench.BenchCommand;
import dev.rangefence.cli.admin.ChurnCommand;
import dev.rangefence.cli.admin.ControllersCommand;
import dev.rangefence.cli.admin.DrainCommand;
import dev.rangefence.cli.admin.LocateCommand;
import dev.rangefence.cli.admin.MoveCommand;
import dev.rangefence.cli.admin.RangeCommand;
import dev.rangefence.cli.admin.SharderCommand;
import dev.rangefence.cli.admin.StatusCommand;
import dev.rangefence.cli.admin.TabletCommand;
import dev.rangefence.cli.admin.UndrainCommand;
import dev.rangefence.cli.common.Converters;
import dev.rangefence.cli.common.Failures;
import dev.rangefence.cli.common.LayeredSettings;
import dev.rangefence.cli.common.StoreAddress;
import dev.rangefence.cli.data.DeleteCommand;
import dev.rangefence.cli.data.ExportCommand;
import dev.rangefence.cli.data.GetCommand;
import dev.rangefence.cli.data.ImportCommand;
import dev.rangefence.cli.data.PutCommand;
import dev.rangefence.cli.local.ClusterCommand;
import dev.rangefence.cli.local.DemoCommand;
import dev.rangefence.cli.local.FaultCommand;
import dev.rangefence.cli.security.CertsCommand;
import dev.rangefence.cli.security.UserCommand;
import dev.rangefence.cli.serve.CacheCommand;
import dev.rangefence.cli.serve.ControllerCommand;
import dev.rangefence.cli.serve.GatewayCommand;
import dev.rangefence.cli.serve.StorageCommand;
import dev.rangefence.verify.VerifyCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.OptionSpec;

/** Reads the command line, runs one command, and exits with its code. */
@Command(
    name = "rangefence",
    description = "A sharded write-through cache whose reads are always as fresh as storage.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:done",
      "1:not found, or a check failed",
      "2:wrong usage",
      "3:refused, and certainly not applied",
      "4:outcome unknown"
    })
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          StatusCommand.class,
          GetCommand.class,
          PutCommand.class,
          DeleteCommand.class,
          ImportCommand.class,
          ExportCommand.class,
          LocateCommand.class,
          MoveCommand.class,
          DrainCommand.class,
          UndrainCommand.class,
          ChurnCommand.class,
          RangeCommand.class,
          SharderCommand.class,
          TabletCommand.class,
          ControllersCommand.class,
          ControllerCommand.class,
          StorageCommand.class,
          CacheCommand.class,
          GatewayCommand.class,
          CertsCommand.class,
          UserCommand.class,
          FaultCommand.class,
          VerifyCommand.class,
          BenchCommand.class);

  /** Flags that say where the cluster is, which people also put before the command's name. */
  private static final List<String> PLACE_FLAGS =
      List.of("--dir", "--connect", "--credentials", "--config");

  private Main() {}

  public static void main(String[] arguments) {
    System.exit(run(List.of(arguments)));
  }

  static int run(List<String> given) {
    List<String> words = new ArrayList<>(given);
    if (words.equals(List.of("--version"))) {
      String version = Main.class.getPackage().getImplementationVersion();
      System.out.println("rangefence " + Objects.requireNonNullElse(version, "(unpackaged)"));
      return 0;
    } else if (!words.isEmpty() && words.getFirst().equals("help")) {
      words.removeFirst();
      words.add("--help");
    }
    List<String> placeFlags = new ArrayList<>();
    takePlaceFlags(words, 0, placeFlags);
    CommandLine root = commandLine(words.isEmpty() ? "" : words.getFirst());
    CommandLine command = root;
    int depth = 0;
    while (depth < words.size() && command.getSubcommands().containsKey(words.get(depth))) {
      command = Objects.requireNonNull(command.getSubcommands().get(words.get(depth++)));
      takePlaceFlags(words, depth, placeFlags);
    }
    words.addAll(depth, placeFlags);
    try {
      LayeredSettings.install(command, words, System.getenv(), Main::allCommands);
    } catch (IllegalArgumentException e) {
      return Failures.report(e);
    }
    return root.execute(words.toArray(String[]::new));
  }

  private static void takePlaceFlags(List<String> words, int at, List<String> taken) {
    while (at < words.size() && PLACE_FLAGS.contains(words.get(at).split("=", 2)[0])) {
      String flag = words.remove(at);
      taken.add(flag);
      if (!flag.contains("=") && at < words.size()) {
        taken.add(words.remove(at));
      }
    }
  }

  private static CommandLine allCommands() {
    return commandLine("");
  }

  /** Describing a command to picocli takes milliseconds, so only the one that is named is. */
  private static CommandLine commandLine(String name) {
    List<Class<?>> named =
        COMMANDS.stream().filter(c -> c.getAnnotation(Command.class).name().equals(name)).toList();
    CommandLine root = new CommandLine(new Main());
    (named.isEmpty() ? COMMANDS : named).forEach(root::addSubcommand);
    addHelp(root);
    Converters.register(root);
    return root.setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setAllowSubcommandsAsOptionParameters(true)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(30)
        .setExecutionStrategy(Main::execute)
        .setParameterExceptionHandler((wrong, _) -> Failures.reportUsage(wrong))
        .setExecutionExceptionHandler((failure, _, _) -> Failures.report(failure));
  }

  private static int execute(CommandLine.ParseResult typed) {
    try {
      StoreAddress.refusePasswordInFlag(typed);
    } catch (IllegalArgumentException e) {
      return Failures.report(e);
    }
    return new CommandLine.RunLast().execute(typed);
  }

  private static void addHelp(CommandLine command) {
    var spec = command.getCommandSpec();
    if (spec.findOption("--help") == null) {
      spec.addOption(OptionSpec.builder("-h", "--help").usageHelp(true).hidden(true).build());
    }
    spec.usageMessage().abbreviateSynopsis(true).sortOptions(false);
    command.getSubcommands().values().forEach(Main::addHelp);
  }
}
