package dev.rangefence.raft.jraft;

import java.io.IOException;

/** The machine has applied entries that its group gave up: see {@link ForkCheck}. */
final class ForkException extends IOException {
  private static final long serialVersionUID = 1;

  ForkException() {
    super("it has applied entries that the group gave up");
  }
}
