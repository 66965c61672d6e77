package dev.rangefence.cluster;

import java.util.List;
import java.util.Map;

/**
 * How many nodes of one role a local cluster starts with, and how it starts each.
 *
 * @param settings lines of the node's config file: a flag's name without its dashes, and its value
 * @param commandPrefix words to put before {@code java}, of a program that replaces itself with it
 */
public record RoleSpec(
    int count, Map<String, String> settings, List<String> jvmOptions, List<String> commandPrefix) {

  public RoleSpec {
    settings = Map.copyOf(settings);
    jvmOptions = List.copyOf(jvmOptions);
    commandPrefix = List.copyOf(commandPrefix);
  }
}
