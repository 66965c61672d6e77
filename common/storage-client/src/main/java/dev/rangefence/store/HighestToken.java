package dev.rangefence.store;

import dev.rangefence.core.Interval;
import dev.rangefence.core.Token;
import java.util.List;

/** The highest token that {@code tablets} have seen. A tablet takes it along when it moves. */
public record HighestToken(Token token, List<Interval> tablets) {}
