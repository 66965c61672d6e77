package dev.rangefence.launcher;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.OptionSpec;

/** Reads a command line, and runs the command that it names. */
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
public final class Commands {
  /**
   * What Java makes of any bytes in an argument that are not UTF-8, so that two keys become one.
   */
  private static final char UNDECODABLE = 0xFFFD;

  private final List<Class<?>> commands;
  private final Map<String, String> environment;

  public Commands(List<Class<?>> commands) {
    this(commands, System.getenv());
  }

  Commands(List<Class<?>> commands, Map<String, String> environment) {
    this.commands = List.copyOf(commands);
    this.environment = environment;
  }

  /** Runs the command that {@code given} names, and returns its exit code. */
  public int run(List<String> given) {
    int exitCode = dispatch(given);
    return exitCode == Exit.DONE && System.out.checkError()
        ? Failures.report(
            new CommandFailure(
                Exit.UNKNOWN, "the command ran, but cannot write to standard output"))
        : exitCode;
  }

  private int dispatch(List<String> given) {
    // Numbers go into names of files, and to scripts. Some locales have digits of their own.
    Locale.setDefault(Locale.ROOT);
    List<String> words = new ArrayList<>(given);
    if (words.stream().anyMatch(word -> word.indexOf(UNDECODABLE) >= 0)) {
      return Failures.report(
          new IllegalArgumentException(
              "an argument is not valid UTF-8: give a binary value with --file, and a binary key"
                  + " through 'import'"));
    } else if (words.equals(List.of("--version"))) {
      String version = Commands.class.getPackage().getImplementationVersion();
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
      LayeredSettings.install(command, words, environment, this::allCommands);
      return root.execute(words.toArray(String[]::new));
    } catch (IllegalArgumentException | Error e) {
      // Left to the JVM, an Error would exit with 1, which says that nothing was found or done.
      return Failures.report(e);
    }
  }

  private static void takePlaceFlags(List<String> words, int at, List<String> taken) {
    while (at < words.size()
        && LayeredSettings.PLACE_FLAGS.contains(words.get(at).split("=", 2)[0])) {
      String flag = words.remove(at);
      taken.add(flag);
      if (!flag.contains("=") && at < words.size()) {
        taken.add(words.remove(at));
      }
    }
  }

  private CommandLine allCommands() {
    return commandLine("");
  }

  /** Describing a command to picocli takes milliseconds, so only the one that is named is. */
  private CommandLine commandLine(String name) {
    List<Class<?>> named =
        commands.stream().filter(c -> c.getAnnotation(Command.class).name().equals(name)).toList();
    CommandLine root = new CommandLine(this);
    (named.isEmpty() ? commands : named).forEach(root::addSubcommand);
    addHelp(root);
    Converters.register(root);
    return root.setExpandAtFiles(false)
        .setPosixClusteredShortOptionsAllowed(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setAllowSubcommandsAsOptionParameters(true)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(30)
        .setExecutionStrategy(Commands::execute)
        .setParameterExceptionHandler((wrong, _) -> Failures.reportUsage(wrong))
        .setExecutionExceptionHandler((failure, _, _) -> Failures.report(failure));
  }

  private static int execute(CommandLine.ParseResult typed) {
    try {
      StoreAddress.refusePasswordInFlag(typed);
    } catch (IllegalArgumentException e) {
      return Failures.report(e);
    }
    int exitCode = new CommandLine.RunLast().execute(typed);
    // Beside a key or a value, "--help" may have been meant as another, and the job is not done.
    List<CommandLine.ParseResult> levels =
        typed.asCommandLineList().stream().map(CommandLine::getParseResult).toList();
    boolean helped = levels.stream().anyMatch(CommandLine.ParseResult::isUsageHelpRequested);
    return helped && levels.stream().anyMatch(Commands::describesJob) ? Exit.USAGE : exitCode;
  }

  private static boolean describesJob(CommandLine.ParseResult level) {
    return !level.matchedPositionals().isEmpty()
        || !level.unmatched().isEmpty()
        || level.matchedOptions().stream()
            .anyMatch(
                it -> !it.usageHelp() && !LayeredSettings.PLACE_FLAGS.contains(it.longestName()));
  }

  private static void addHelp(CommandLine command) {
    var spec = command.getCommandSpec();
    if (spec.findOption("--help") == null) {
      OptionSpec.Builder help =
          spec.positionalParameters().isEmpty()
              ? OptionSpec.builder("-h", "--help")
              : OptionSpec.builder("--help");
      spec.addOption(help.usageHelp(true).hidden(true).build());
    }
    spec.usageMessage().abbreviateSynopsis(true).sortOptions(false);
    command.getSubcommands().values().forEach(Commands::addHelp);
  }
}
