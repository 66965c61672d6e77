package dev.rangefence.client.copies;

/**
 * Where and when an answer was asked for, which tells {@link CopyTable} whose version it has.
 *
 * @param connection the {@code Connection.number} that it came through
 * @param opened how many connections had opened when the request left
 */
public record Source(int connection, int opened) {
  public static final Source UNSENT = new Source(Integer.MAX_VALUE, 0);
}
