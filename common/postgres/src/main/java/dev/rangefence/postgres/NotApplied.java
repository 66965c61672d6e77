package dev.rangefence.postgres;

import dev.rangefence.store.WriteResult.Reason;
import dev.rangefence.store.history.Ruling;
import java.sql.SQLException;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** A call that certainly changed nothing. The message names the cause, on one line, for users. */
final class NotApplied extends Exception {
  private static final int MAX_CAUSE_CHARS = 400;
  private static final String DISK_FULL = "53100";

  /** Classes and codes of SQLSTATE that pass by themselves. RF001 is another instance's answer. */
  private static final Set<String> PASSING = Set.of("08", "40", "57", "53300", "55P03", "RF001");

  /** Those that concern the session or the tables, and would meet any request alike. */
  private static final Set<String> GENERAL =
      Set.of("08", "25", "28", "3D", "3F", "42", "53", "55", "57", "58", "RF");

  /** Those that may say only that this one connection is cut, or leads to a former primary. */
  private static final Set<String> CUT = Set.of("08", "57P01", "RF001");

  private final Reason reason;
  private final String state;

  /** Other programs' triggers and policies run there, and may raise an error of any class. */
  private final boolean amongTheRows;

  NotApplied(Reason reason, String cause) {
    this(reason, cause, "RF", false);
  }

  private NotApplied(Reason reason, String cause, String state, boolean amongTheRows) {
    super(cause, null, false, false);
    this.reason = reason;
    this.state = state;
    this.amongTheRows = amongTheRows;
  }

  static NotApplied by(Ruling.Closed ruling) {
    return new NotApplied(ruling.refused() ? Reason.REJECTED : Reason.UNAVAILABLE, ruling.reason());
  }

  /** The caller knows that nothing was committed: the call was a read, or got no further. */
  static NotApplied by(SQLException error) {
    String state = error.getSQLState() == null ? "08000" : error.getSQLState();
    Reason reason =
        state.equals(DISK_FULL)
            ? Reason.DISK_FULL
            : isAmong(PASSING, state) ? Reason.UNAVAILABLE : Reason.REJECTED;
    ServerErrorMessage sent = sentByServer(error);
    boolean amongTheRows = sent != null && String.valueOf(sent.getWhere()).contains("write_all(");
    return new NotApplied(reason, describe(error), state, amongTheRows);
  }

  /** Leaves out the server's detail and context, which may quote other users' keys and values. */
  static String describe(SQLException error) {
    ServerErrorMessage sent = sentByServer(error);
    String text = sent == null ? error.getMessage() : sent.getMessage();
    String line = String.valueOf(text).replaceAll("\\p{Cntrl}+", " ");
    return "PostgreSQL: "
        + line.substring(0, line.offsetByCodePoints(0, shownCodePoints(line)))
        + (sent == null ? "" : " (SQLSTATE " + sent.getSQLState() + ")");
  }

  /** Null for an error of the driver, or of a pooler, which names no routine of the server's. */
  static @Nullable ServerErrorMessage sentByServer(SQLException error) {
    ServerErrorMessage sent =
        error instanceof PSQLException driver ? driver.getServerErrorMessage() : null;
    return sent == null || sent.getRoutine() == null ? null : sent;
  }

  Reason reason() {
    return reason;
  }

  /** The driver reports a missing password with a code of the connection's class. */
  boolean passesByItself() {
    return reason == Reason.UNAVAILABLE && !state.equals("08004");
  }

  String why() {
    return String.valueOf(getMessage());
  }

  /** Whether one request of the call may be to blame, as for a constraint that someone added. */
  boolean mayBeOneRequest() {
    return !isAmong(GENERAL, state) || (amongTheRows && reason != Reason.UNAVAILABLE);
  }

  boolean mayBeOneConnection() {
    return isAmong(CUT, state);
  }

  private static int shownCodePoints(String line) {
    return Math.min(MAX_CAUSE_CHARS, line.codePointCount(0, line.length()));
  }

  private static boolean isAmong(Set<String> states, String state) {
    return states.stream().anyMatch(state::startsWith);
  }
}
