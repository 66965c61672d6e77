package dev.rangefence.net.internal;

import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;

/** Says why a handshake failed, and whose certificate is at fault, with either provider of TLS. */
final class TlsFailure {
  /** The alerts with which the other end refuses a certificate, as both providers word them. */
  private static final Pattern ALERT =
      Pattern.compile(
          "alert[:_] ?((bad|unsupported)_certificate|certificate_\\w+|unknown_ca|decrypt_error)");

  private TlsFailure() {}

  static String explain(Throwable failure) {
    boolean distrusted = false;
    Throwable deepest = failure;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateExpiredException) {
        return "the other end's certificate has expired by this machine's clock ("
            + cause.getMessage()
            + ")";
      } else if (cause instanceof CertificateNotYetValidException) {
        return "the other end's certificate is not yet valid by this machine's clock ("
            + cause.getMessage()
            + ")";
      }
      distrusted |= cause instanceof CertificateException;
      deepest = cause;
    }
    if (distrusted) {
      return "the other end's certificate is not signed by the authority in this process's ca.pem";
    }
    String message = String.valueOf(deepest.getMessage());
    Matcher alert = ALERT.matcher(message.toLowerCase(Locale.ROOT));
    return alert.find()
        ? "the other end refused this process's certificate ("
            + alert.group(1)
            + "): its log says why"
        : message;
  }

  /**
   * Whether the server may have no key of a kind that the dialer offered to check. The JDK reports
   * that as an internal error if its key is on another curve.
   */
  static boolean foundNoCommonKind(Throwable failure) {
    String message = String.valueOf(failure.getMessage()).toLowerCase(Locale.ROOT);
    return message.contains("handshake_failure") || message.contains("alert_internal_error");
  }

  /** In TLS 1.3 a dialer's handshake is over before it can hear that its certificate is refused. */
  static boolean isRefusal(Throwable failure) {
    return failure instanceof SSLException
        && ALERT.matcher(String.valueOf(failure.getMessage()).toLowerCase(Locale.ROOT)).find();
  }
}
