package dev.rangefence.protocol;

/** Why a server did not carry out a request. The order is part of the wire format. */
public enum Refusal {
  /** Also for a write routed by a map older than the tenure (C8). Retry by the server's map. */
  WRONG_OWNER("the key's range has moved"),
  /** The server has waited a while already, for its lease, its guard or storage. Retry. */
  UNAVAILABLE("the key's range is not being served just now"),
  /** Retry after a pause that grows, and not at another server. */
  OVERLOADED("the server is shedding load"),
  /** Storage takes no writes. Retrying soon will not help. */
  STORAGE_FULL("storage is out of space"),
  FORBIDDEN("the client's credentials do not allow it"),
  /** Storage answered with an error. Retrying soon will not help. */
  STORAGE_ERROR("storage refuses it"),
  UNSUPPORTED("the server is too old to know this request"),
  /** Only for a key of a read that takes small values only. Ask for it again by itself. */
  LARGE("the value is large"),
  /** Only for a write with a compressed value, so no earlier release gets it. */
  DAMAGED("a compressed value arrived damaged"),
  /** Only for a key of a read, and a client that knows of repeaters. Ask one of those (R11). */
  CROWDED("the key is read through other servers");

  private final String description;

  Refusal(String description) {
    this.description = description;
  }

  /** The reason in words, for users. */
  public String description() {
    return description;
  }
}
