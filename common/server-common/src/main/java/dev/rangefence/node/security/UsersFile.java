package dev.rangefence.node.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.rangefence.core.link.Right;
import dev.rangefence.node.PrivateFiles;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The list of a cluster's users: a line for each, with its name, its rights, the hashes of its
 * secrets, and any prefixes of keys, URL-encoded. Secrets are 256 random bits and never chosen by
 * people, so a plain SHA-256 cannot be reversed.
 *
 * <p>A word that starts with {@code #} begins a comment. Any other word at the end of a line grants
 * keys, so whatever could be read in two ways is a mistake.
 *
 * <p>One comment holds the list's serial number, and a hash of the users that it was given to.
 * Another holds the serial of its latest withdrawal.
 */
public final class UsersFile {
  /** Where a node's HTTP port gives the {@link Listed#fingerprint} of the list that it enforces. */
  public static final String PAGE = "/health/users";

  private static final String HEADER = "rangefence-users 1";

  /** Shows that the file is whole. Nodes may read it in the middle of a copy. */
  private static final String END = "# end";

  private static final Pattern STAMP = Pattern.compile("# serial (\\d{1,18})(?: .*)?");
  private static final Pattern WITHDRAWAL = Pattern.compile("# withdrawn at (\\d{1,18})");
  private static final Pattern BLANKS = Pattern.compile("\\h+");

  // Possessive, or a very long word would overflow the stack.
  private static final Pattern RIGHTS =
      Pattern.compile("(?i)(?:,?(?:read|write|admin|monitor)\\b)++");
  private static final Pattern HASHES = Pattern.compile("\\p{XDigit}{64}(?:,\\p{XDigit}{64})*+");

  /** Marks of comments, lists and quotes, which encoding removes, and a broken escape or letter. */
  private static final Pattern NO_PREFIX =
      Pattern.compile("^/[/*]|[#;,\"'()\uFFFD]|%(?!\\p{XDigit}{2})");

  /**
   * All that a whole file says.
   *
   * @param list each user with no more than every one of its lines clearly grants
   * @param mistakes each names its line
   */
  record Contents(Listed list, List<String> mistakes) {}

  /**
   * One state of a keyring's users.
   *
   * @param serial higher for each later state, and 0 in a file that names none
   * @param withdrawnAt the serial of the latest state that withdrew something, or 0
   */
  public record Listed(long serial, long withdrawnAt, SortedMap<String, User> users) {
    /** The same for two lists only if they admit the same. Secrets' hashes keep it from a guess. */
    public String fingerprint() {
      return hash(text());
    }

    private String stamp() {
      return "# serial "
          + serial
          + " for "
          + hash(withdrawnAt + linesOf(users)).substring(0, 16)
          + "\n";
    }

    private String text() {
      String numbers =
          (serial == 0 ? "" : stamp())
              + (withdrawnAt == 0 ? "" : "# withdrawn at " + withdrawnAt + "\n");
      return HEADER + "\n" + numbers + linesOf(users) + END + "\n";
    }
  }

  /**
   * What is known of one user.
   *
   * @param secretHashes newest first; two during a rotation
   * @param prefixes of the keys that its rights apply to; none stands for every key
   */
  public record User(Set<Right> rights, List<String> secretHashes, List<String> prefixes) {
    static final User NOBODY = new User(Set.of(), List.of(), List.of());

    public static User of(Set<Right> rights, String secret) {
      return new User(EnumSet.copyOf(rights), List.of(hash(secret)), List.of());
    }

    public User within(List<String> newPrefixes) {
      return new User(rights, secretHashes, List.copyOf(newPrefixes));
    }

    /** Its prefixes, with the empty one for every key. */
    List<String> reach() {
      return prefixes.isEmpty() ? List.of("") : prefixes;
    }

    /** What both this and {@code other} allow. */
    User narrowedBy(User other) {
      List<String> common =
          Stream.concat(
                  reach().stream().filter(other::covers),
                  other.reach().stream().filter(this::covers))
              .distinct()
              .toList();
      return common.isEmpty()
          ? NOBODY
          : new User(
              rights.stream().filter(other.rights::contains).collect(toSet()),
              secretHashes.stream().filter(other.secretHashes::contains).toList(),
              common);
    }

    private boolean covers(String prefix) {
      return reach().stream().anyMatch(prefix::startsWith);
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

  /** Fails on the first mistake. */
  public static Listed read(Path file) throws IOException {
    Contents contents = parse(file, textOf(file));
    if (!contents.mistakes().isEmpty()) {
      throw new IOException(contents.mistakes().getFirst());
    }
    return contents.list();
  }

  /**
   * Whether the file has a serial, and its users have not been edited by hand since it got that.
   */
  public static boolean isStamped(Path file) throws IOException {
    return textOf(file).contains(read(file).stamp());
  }

  /** A comment in another encoding must not void the revocations around it. */
  static String textOf(Path file) throws IOException {
    return new String(Files.readAllBytes(file), UTF_8);
  }

  /** Fails only if the file is not whole. */
  static Contents parse(Path file, String text) throws IOException {
    List<String> lines = text.replace("\uFEFF", "").lines().map(UsersFile::tidy).toList();
    int header = lines.indexOf(HEADER);
    int end = lines.lastIndexOf(END);
    if (header < 0 || end < header) {
      throw new IOException(file + " does not run from '" + HEADER + "' to '" + END + "'");
    }
    long serial = numberIn(lines, STAMP);
    long withdrawnAt = Math.min(serial, numberIn(lines, WITHDRAWAL));
    Contents contents =
        new Contents(new Listed(serial, withdrawnAt, new TreeMap<>()), new ArrayList<>());
    for (int index = 0; index < lines.size(); index++) {
      String place = file + ", line " + (index + 1) + ": ";
      String line = lines.get(index);
      if (index != header && !line.isEmpty() && !line.startsWith("#")) {
        if (index < header || index > end) {
          contents.mistakes().add(place + "users go between '" + HEADER + "' and '" + END + "'");
        }
        addLine(line, contents.list().users(), mistake -> contents.mistakes().add(place + mistake));
      }
    }
    return contents;
  }

  /** The lowest, if two files were merged, and 0 if there is none. */
  private static long numberIn(List<String> lines, Pattern comment) {
    return lines.stream()
        .map(comment::matcher)
        .filter(Matcher::matches)
        .mapToLong(found -> Long.parseLong(found.group(1)))
        .min()
        .orElse(0);
  }

  private static String tidy(String line) {
    return BLANKS.matcher(line).replaceAll(" ").strip();
  }

  private static void addLine(String line, Map<String, User> users, Consumer<String> mistakes) {
    String[] beforeAndComment = line.split(" #", 2);
    List<String> words = List.of(beforeAndComment[0].split(" ", -1));
    User user = User.NOBODY;
    try {
      user = userOf(words);
      if (beforeAndComment.length > 1 && user.prefixes().isEmpty()) {
        mistakes.accept(
            "a user with no prefix may use every key, and this comment could hide its only"
                + " prefix: put the comment on a line of its own");
      }
    } catch (IllegalArgumentException e) {
      mistakes.accept(String.valueOf(e.getMessage()));
    }
    if (users.containsKey(words.getFirst())) {
      mistakes.accept("the user " + words.getFirst() + " has an earlier line too: keep only one");
    }
    users.merge(words.getFirst(), user, User::narrowedBy);
  }

  private static User userOf(List<String> words) {
    if (words.size() < 3
        || !RIGHTS.matcher(words.get(1)).matches()
        || !HASHES.matcher(words.get(2)).matches()) {
      throw new IllegalArgumentException("expected NAME RIGHTS HASH[,HASH] [PREFIX...]");
    }
    Set<Right> rights = EnumSet.allOf(Right.class);
    rights.removeIf(right -> !words.get(1).toUpperCase(Locale.ROOT).contains(right.name()));
    return new User(
        rights,
        List.of(words.get(2).toLowerCase(Locale.ROOT).split(",", -1)),
        words.stream().skip(3).map(UsersFile::prefixOf).toList());
  }

  private static String prefixOf(String word) {
    if (NO_PREFIX.matcher(word).find()) {
      throw new IllegalArgumentException(
          "'%s' is not a URL-encoded prefix: put spaces between prefixes, and ' #' before a comment"
              .formatted(word));
    }
    return URLDecoder.decode(word, UTF_8);
  }

  public static void write(Path file, Listed list) throws IOException {
    PrivateFiles.replace(file, list.text());
  }

  private static String linesOf(SortedMap<String, User> users) {
    StringBuilder text = new StringBuilder();
    users.forEach((name, user) -> {
      text.append(name + " " + user.rightsText() + " " + String.join(",", user.secretHashes()));
      user.prefixes().forEach(prefix -> text.append(' ').append(URLEncoder.encode(prefix, UTF_8)));
      text.append('\n');
    });
    return text.toString();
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
