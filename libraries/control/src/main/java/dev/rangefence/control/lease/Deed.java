package dev.rangefence.control.lease;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;

/**
 * Positions and the token under which they are held. A token is issued once and to one lease, so a
 * deed names lease and tenure too. A message that carries one counts only where the token is still
 * current, which makes late and repeated messages harmless (L5).
 */
public record Deed(Interval interval, Token token) {}
