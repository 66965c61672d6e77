package dev.rangefence.cli.data;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Refuses a line with both "key" and "Key", of which Jackson would keep the later one. */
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
    }
    return token;
  }
}
