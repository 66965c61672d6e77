package dev.rangefence.controller.state;

import dev.rangefence.control.lease.LeaseMessage.Hello;

/** A cache server's process that was drained. Its later leases begin drained too. */
public record DrainedProcess(String name, long process) {
  static DrainedProcess of(String name, long nonce) {
    return new DrainedProcess(name, Hello.processOf(nonce));
  }

  static DrainedProcess of(LeaseHolder holder) {
    return of(holder.server().name(), holder.nonce());
  }
}
