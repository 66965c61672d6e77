package dev.rangefence.bench;

import dev.rangefence.bench.driver.Application.Caller;
import java.util.Locale;

/** The ways in which an application reaches Rangefence. */
enum Interface {
  CLIENT(Caller.ON_LOOP),
  PLAIN(Caller.PLAIN),
  BLOCKING(Caller.BLOCKING),
  SERIAL(Caller.SERIAL),
  BATCHED(Caller.BATCHED),
  VIRTUAL(Caller.VIRTUAL),
  GATEWAY(Caller.BATCHED),
  LINKED(Caller.ON_LOOP);

  final Caller caller;

  Interface(Caller caller) {
    this.caller = caller;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
