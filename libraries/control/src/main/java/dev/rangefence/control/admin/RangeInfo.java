package dev.rangefence.control.admin;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import org.jspecify.annotations.Nullable;

/**
 * One range. During a move, owner and token stay the old ones until the fence is in (L7).
 *
 * @param owner a cache server's name, or null while no server can take the range
 * @param load key operations a second, estimated from samples
 */
public record RangeInfo(
    Interval interval, @Nullable String owner, Token token, boolean moving, float load) {}
