package dev.rangefence.gateway;

import java.util.stream.Stream;

/** What a connection's {@code CLIENT SETINFO LIB-NAME} tells of the program at its other end. */
enum Library {
  /** It has given no name. It may be Lettuce before 6.3. */
  UNNAMED,
  LETTUCE,
  /** By default it sends a command again if the reply is lost, as Lettuce does. */
  RESENDING,
  OTHER;

  static Library named(String upperCase) {
    if (upperCase.isEmpty()) {
      return UNNAMED;
    } else if (upperCase.startsWith("LETTUCE")) {
      return LETTUCE;
    }
    return Stream.of("REDIS-PY", "VALKEY-PY", "IOREDIS", "IOVALKEY", "GO-REDIS")
            .anyMatch(upperCase::startsWith)
        ? RESENDING
        : OTHER;
  }

  boolean mayBeLettuce() {
    return this == UNNAMED || this == LETTUCE;
  }

  boolean resends() {
    return this == LETTUCE || this == RESENDING;
  }
}
