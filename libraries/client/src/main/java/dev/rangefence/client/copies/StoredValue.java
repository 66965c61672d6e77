package dev.rangefence.client.copies;

import dev.rangefence.core.internal.Payload;

/**
 * Names a copy's value in the {@link Slabs}, for as long as that copy stays in its table.
 *
 * @param serial no other value of the table ever has it
 */
public record StoredValue(long serial, int address, int length) implements Payload {}
