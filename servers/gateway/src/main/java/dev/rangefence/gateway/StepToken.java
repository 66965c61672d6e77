package dev.rangefence.gateway;

import dev.rangefence.client.Snapshot;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.gateway.ReadClause.Kind;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * All that the steps of one snapshot have asked for, and a digest of what they were shown. The
 * client carries it from step to step, so a gateway keeps nothing. It grants no right: a made-up
 * one is only another way to write clauses.
 */
record StepToken(List<ReadClause> clauses, Bytes digest) {
  private static final Bytes FIRST = Bytes.utf8("0");
  private static final byte FORMAT = 1;
  private static final int DIGEST_BYTES = 32;
  private static final List<Kind> KINDS = List.of(Kind.values());

  /** Throws {@link BadCommand} for what {@link #encode} cannot have given, except for "0". */
  static StepToken decode(Bytes word) {
    if (word.equals(FIRST)) {
      return new StepToken(List.of(), Bytes.EMPTY);
    }
    try {
      ByteBuffer in = word.asBuffer();
      if (in.get() != FORMAT) {
        throw new IllegalArgumentException();
      }
      Bytes digest = Bytes.wrap(take(in, DIGEST_BYTES));
      List<ReadClause> clauses = new ArrayList<>();
      while (in.hasRemaining() && clauses.size() <= Snapshot.MAX_KEYS) {
        ReadClause clause = new ReadClause(KINDS.get(in.get()), Key.wrap(take(in, in.getChar())));
        if (clause.kind() != Kind.GET) {
          var _ = clause.firstPage();
        }
        clauses.add(clause);
      }
      return new StepToken(clauses, digest);
    } catch (BufferUnderflowException | IndexOutOfBoundsException | IllegalArgumentException _) {
      throw new BadCommand("ERR a token is 0, or the first part of the last reply to RF.STEP");
    }
  }

  private static byte[] take(ByteBuffer in, int length) {
    byte[] bytes = new byte[length];
    in.get(bytes);
    return bytes;
  }

  static long bytesFor(List<ReadClause> clauses) {
    return 1 + DIGEST_BYTES + clauses.stream().mapToLong(it -> 3L + it.name().length()).sum();
  }

  Bytes encode() {
    ByteBuffer out = ByteBuffer.allocate(Math.toIntExact(bytesFor(clauses)));
    out.put(FORMAT).put(digest.asBuffer());
    for (ReadClause clause : clauses) {
      out.put((byte) KINDS.indexOf(clause.kind()));
      out.putChar((char) clause.name().length()).put(Raw.array(clause.name()));
    }
    return Bytes.wrap(out.array());
  }
}
