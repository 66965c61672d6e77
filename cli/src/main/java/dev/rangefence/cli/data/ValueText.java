package dev.rangefence.cli.data;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import dev.rangefence.core.internal.Limits;
import java.io.IOException;
import java.io.StringWriter;

/** Reads a line's value. An object or an array becomes its JSON text, without the white space. */
final class ValueText extends JsonDeserializer<String> {
  private static final JsonFactory JSON = new JsonFactory();

  @Override
  public String deserialize(JsonParser in, DeserializationContext context) throws IOException {
    if (!in.currentToken().isStructStart()) {
      return context.readValue(in, String.class);
    }
    StringWriter text = new StringWriter();
    try (JsonGenerator out = JSON.createGenerator(text)) {
      do {
        if (in.currentToken().isNumeric()) {
          out.writeNumber(in.getText()); // Any number type would round it or spell it anew.
        } else {
          out.copyCurrentEvent(in);
        }
        if (text.getBuffer().length() > Limits.MAX_VALUE_BYTES) {
          throw new StreamConstraintsException("the value is too long");
        }
      } while (!out.getOutputContext().inRoot() && in.nextToken() != null);
    }
    return text.toString();
  }
}
