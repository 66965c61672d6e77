package dev.rangefence.raft.jraft;

import java.io.IOException;

/** The group was founded again without this disk, and has since committed an entry. */
final class ReplacedException extends IOException {
  private static final long serialVersionUID = 1;

  final long successor;

  ReplacedException(long successor) {
    super("it is a copy from before the group's ledgers were deleted");
    this.successor = successor;
  }
}
