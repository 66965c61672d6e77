package dev.rangefence.client.copies;

import dev.rangefence.core.internal.Compression;
import dev.rangefence.core.internal.Payload;

/**
 * Names a copy's value in the {@link Slabs}, for as long as that copy stays in its table.
 *
 * @param serial no other value of the table ever has it
 * @param header see {@link Compression#header}
 */
public record StoredValue(long serial, int address, int header) implements Payload {
  /** What it takes in the slabs. */
  @Override
  public int length() {
    return Compression.storedLength(header);
  }
}
