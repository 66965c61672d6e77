package dev.rangefence.cli.data;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Refuses what Jackson would hide: both "key" and "Key", of which it keeps the later one, and a
 * version of null, which it takes for none, and so for a write with no condition.
 */
final class DistinctFields extends JsonParserDelegate {
  private final Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  DistinctFields(JsonParser parser) {
    super(parser);
  }

  @Override
  public @Nullable JsonToken nextToken() throws IOException {
    JsonToken token = super.nextToken();
    int depth = getParsingContext().getNestingDepth();
    if (depth == 0) {
      names.clear();
    } else if (depth == 1 && token == JsonToken.FIELD_NAME && !names.add(currentName())) {
      throw new IllegalArgumentException("the field \"" + currentName() + "\" appears twice");
    } else if (depth == 1
        && token == JsonToken.VALUE_NULL
        && "version".equalsIgnoreCase(currentName())) {
      throw new IllegalArgumentException("the version is null: give one, or leave the field out");
    }
    return token;
  }
}
