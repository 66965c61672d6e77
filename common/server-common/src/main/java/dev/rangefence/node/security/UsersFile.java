package dev.rangefence.node.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.rangefence.core.link.Right;
import dev.rangefence.node.PrivateFiles;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The list of a cluster's users: a line for each, with its name, its rights, the hashes of its
 * secrets, and any prefixes of keys, URL-encoded. Secrets are 256 random bits and never chosen by
 * people, so a plain SHA-256 cannot be reversed.
 */
public final class UsersFile {
  private static final String HEADER = "rangefence-users 1";

  /** Shows that the file is whole. Nodes may read it in the middle of a copy. */
  private static final String END = "# end";

  private static final Pattern BLANKS = Pattern.compile("\\h+");

  /**
   * What is known of one user.
   *
   * @param secretHashes newest first; two during a rotation
   * @param prefixes of the keys that its rights apply to; none stands for every key
   */
  public record User(Set<Right> rights, List<String> secretHashes, List<String> prefixes) {
    public static User of(Set<Right> rights, String secret) {
      return new User(EnumSet.copyOf(rights), List.of(hash(secret)), List.of());
    }

    public User within(List<String> newPrefixes) {
      return new User(rights, secretHashes, List.copyOf(newPrefixes));
    }

    public boolean isRotating() {
      return secretHashes.size() > 1;
    }

    public User withSecondSecret(String secret) {
      return new User(rights, List.of(hash(secret), secretHashes.getFirst()), prefixes);
    }

    public User withNewestSecretOnly() {
      return new User(rights, List.of(secretHashes.getFirst()), prefixes);
    }

    /** The rights as users write them, such as {@code read,write}. */
    public String rightsText() {
      return rights.stream().map(r -> r.name().toLowerCase(Locale.ROOT)).collect(joining(","));
    }
  }

  private UsersFile() {}

  public static SortedMap<String, User> read(Path file) throws IOException {
    List<String> lines = Files.readString(file).replace("\uFEFF", "").strip().lines().toList();
    if (lines.isEmpty()
        || !lines.getFirst().strip().equals(HEADER)
        || !lines.getLast().equals(END)) {
      throw new IOException(file + " does not run from '" + HEADER + "' to '" + END + "'");
    }
    SortedMap<String, User> users = new TreeMap<>();
    for (int number = 2; number < lines.size(); number++) {
      String line = lines.get(number - 1).strip();
      String[] words = BLANKS.split(line, -1);
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      } else if (words.length < 3 || !words[1].matches("(?i)(,?(read|write|admin|monitor)\\b)+")) {
        throw new IOException(
            file + ", line " + number + ": expected NAME RIGHTS HASH[,HASH] [PREFIX...]");
      }
      Set<Right> rights = EnumSet.allOf(Right.class);
      rights.removeIf(right -> !words[1].toUpperCase(Locale.ROOT).contains(right.name()));
      try {
        List<String> prefixes =
            Stream.of(words).skip(3).map(word -> URLDecoder.decode(word, UTF_8)).toList();
        users.put(words[0], new User(rights, List.of(words[2].split(",", -1)), prefixes));
      } catch (IllegalArgumentException e) {
        throw new IOException(file + ", line " + number + ": a prefix is not URL-encoded", e);
      }
    }
    return users;
  }

  public static void write(Path file, Map<String, User> users) throws IOException {
    StringBuilder text = new StringBuilder(HEADER).append('\n');
    users.forEach((name, user) -> {
      text.append(name + " " + user.rightsText() + " " + String.join(",", user.secretHashes()));
      user.prefixes().forEach(prefix -> text.append(' ').append(URLEncoder.encode(prefix, UTF_8)));
      text.append('\n');
    });
    PrivateFiles.replace(file, text + END + "\n");
  }

  static String hash(String secret) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
