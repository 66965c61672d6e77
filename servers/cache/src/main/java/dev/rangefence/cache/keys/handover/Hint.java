package dev.rangefence.cache.keys.handover;

import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Payload;

/**
 * What another server had cached, which may be out of date (L9).
 *
 * @param value empty if the version is {@link Version#ABSENT}
 * @param ageNanos at least how long ago that version was committed
 * @param tenureId the tenure in which its sender knew it to be storage's latest (M1)
 */
public record Hint(
    Key key, Version version, Payload value, long ageNanos, byte uses, long tenureId) {}
