package dev.rangefence.gateway;

/** A command that is turned down before any of it is carried out. */
final class BadCommand extends RuntimeException {
  /** Takes the error's whole text, starting with its code. */
  BadCommand(String error) {
    super(error, null, false, false);
  }

  Resp reply() {
    return new Resp.Problem(String.valueOf(getMessage()));
  }
}
