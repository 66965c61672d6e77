package dev.rangefence.launcher;

import dev.rangefence.node.ConfigFile;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Fills in the flags that were not given: from the environment, or else from a config file. This
 * covers every flag of a node, and those by which other commands find a cluster.
 */
public final class LayeredSettings implements IDefaultValueProvider {
  /** The name under which a command mixes in the flags that say where its cluster is. */
  public static final String PLACE_MIXIN = "target";

  /** Those flags. People also put them before the command's name. */
  static final List<String> PLACE_FLAGS =
      List.of("--dir", "--connect", "--credentials", "--cluster", "--config");

  private static final String CONFIG = "--config";

  /** Marks a command that takes all its flags from the environment and the config file too. */
  public interface Configurable {}

  /** Where a setting comes from, weakest first. */
  public enum Layer {
    DEFAULT("defaults"),
    FILE("in the config file"),
    ENVIRONMENT("in the environment"),
    FLAG("flags");

    private final String words;

    Layer(String words) {
      this.words = words;
    }

    @Override
    public String toString() {
      return words;
    }
  }

  private record Found(String value, String origin, Layer layer) {}

  private final Map<String, Found> found = new HashMap<>();

  private LayeredSettings() {}

  /**
   * Gives {@code command} its layers.
   *
   * @param allCommands what a name in the file is checked against, since one file may serve all
   */
  public static void install(
      CommandLine command,
      List<String> words,
      Map<String, String> environment,
      Supplier<CommandLine> allCommands) {
    List<String> flags = layeredFlags(command.getCommandSpec());
    if (flags.isEmpty()) {
      return;
    }
    LayeredSettings settings = new LayeredSettings();
    String file = configFile(words, environment);
    if (file != null) {
      ConfigFile.read(Path.of(file))
          .forEach((name, setting) -> {
            String origin = file + ", line " + setting.line();
            if (flags.contains("--" + name)) {
              settings.found.put("--" + name, new Found(setting.value(), origin, Layer.FILE));
            } else if (!isLayeredAnywhere("--" + name, allCommands.get())) {
              throw new IllegalArgumentException(origin + ": there is no setting '" + name + "'");
            }
          });
    }
    for (String flag : flags) {
      String value = environment.getOrDefault(variable(flag), "");
      if (!value.isEmpty()) {
        settings.found.put(flag, new Found(value, variable(flag), Layer.ENVIRONMENT));
      }
    }
    command.setDefaultValueProvider(settings);
  }

  private static List<String> layeredFlags(CommandSpec command) {
    CommandSpec scope =
        command.userObject() instanceof Configurable ? command : command.mixins().get(PLACE_MIXIN);
    return scope == null
        ? List.of()
        : scope.options().stream()
            .filter(option -> !option.usageHelp())
            .map(OptionSpec::longestName)
            .toList();
  }

  private static boolean isLayeredAnywhere(String flag, CommandLine root) {
    return PLACE_FLAGS.contains(flag)
        || root.getSubcommands().values().stream()
            .anyMatch(command -> layeredFlags(command.getCommandSpec()).contains(flag));
  }

  /** The file must be known before the flags are parsed, so its own flag is picked out first. */
  private static @Nullable String configFile(List<String> words, Map<String, String> environment) {
    for (int i = 0; i < words.size() && !words.get(i).equals("--"); i++) {
      if (words.get(i).startsWith(CONFIG + "=")) {
        return words.get(i).substring(CONFIG.length() + 1);
      } else if (words.get(i).equals(CONFIG) && i + 1 < words.size()) {
        return words.get(i + 1);
      }
    }
    String file = environment.getOrDefault(variable(CONFIG), "");
    return file.isEmpty() ? null : file;
  }

  private static String variable(String flag) {
    return "RANGEFENCE_" + flag.substring(2).replace('-', '_').toUpperCase(Locale.ROOT);
  }

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    Found setting = lookUp(argument);
    // Picocli expands ${...} in a default, and reads $$ as one dollar.
    return setting == null ? null : setting.value().replace("$", "$$");
  }

  public static Layer layerOf(CommandSpec command, String flag) {
    if (command.commandLine().getParseResult().hasMatchedOption(flag)) {
      return Layer.FLAG;
    }
    Found setting =
        command.defaultValueProvider() instanceof LayeredSettings layers
            ? layers.found.get(flag)
            : null;
    return setting == null ? Layer.DEFAULT : setting.layer();
  }

  private @Nullable Found lookUp(@Nullable ArgSpec argument) {
    return argument instanceof OptionSpec option ? found.get(option.longestName()) : null;
  }

  /** Where a wrong value was written, as the end of a message, unless that was a flag. */
  static String originOf(ParameterException wrong) {
    Found setting =
        wrong.getCommandLine().getDefaultValueProvider() instanceof LayeredSettings layers
            ? layers.lookUp(wrong.getArgSpec())
            : null;
    return setting != null && setting.value().equals(wrong.getValue())
        ? " (set by " + setting.origin() + ")"
        : "";
  }
}
