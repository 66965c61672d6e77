package dev.rangefence.net;

import dev.rangefence.core.codec.AtMost;

/** A client's credentials. They are only ever sent under TLS. */
public record Login(@AtMost(256) String user, @AtMost(1024) String secret) {
  @Override
  public String toString() {
    return "Login[" + user + "]";
  }
}
