package dev.rangefence.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.rangefence.core.Bytes;
import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import dev.rangefence.core.internal.Limits;
import dev.rangefence.core.internal.Raw;
import dev.rangefence.core.internal.Utf8;
import java.nio.charset.CharacterCodingException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * One key in JSON. Bytes that are not UTF-8 go into the field's base64 twin. The version is a
 * string, since many JSON readers round numbers of its size.
 *
 * @param cluster the id of the one that an export's version is from. Up to 0.4.1 exports lack it.
 * @param keys how many the export has, on the line that ends it. Releases up to 0.3.0 did not say.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
@JsonPropertyOrder({
  "key",
  "key_base64",
  "value",
  "value_base64",
  "version",
  "absence",
  "cluster",
  "export",
  "keys"
})
record Line(
    @Nullable String key,
    @JsonProperty("key_base64") @Nullable String keyBase64,
    @JsonDeserialize(using = ValueText.class) @Nullable String value,
    @JsonProperty("value_base64") @Nullable String valueBase64,
    @Nullable String version,
    @Nullable String absence,
    @Nullable String cluster,
    @Nullable String export,
    @Nullable Long keys) {
  /** The marks of an export's first and last line. */
  static final String BEGIN = "begin";

  static final String END = "end";

  /** The mark of an export's only line. */
  static final String WHOLE = "whole";

  /** The export of a cluster without keys. An export that failed early leaves no line at all. */
  static final Line NO_KEYS = new Line(null, null, null, null, null, null, null, WHOLE, null);

  static Line of(Key key, Bytes value, Version version) {
    String keyText = textOf(key.bytes());
    String valueText = textOf(value);
    return new Line(
        keyText,
        keyText == null ? base64(key.bytes()) : null,
        valueText,
        valueText == null ? base64(value) : null,
        version.toString(),
        null,
        null,
        null,
        null);
  }

  /** A line without a value. */
  static Line of(Key key, Version version) {
    Line whole = of(key, Bytes.EMPTY, version);
    String absence = version.isAbsent() ? Long.toString(version.encode()) : null;
    return new Line(
        whole.key, whole.keyBase64, null, null, whole.version, absence, null, null, null);
  }

  /** A key that has no value, with the version on which a write can depend. */
  static Line ofMissing(Key key, Version version) {
    Line line = of(key, version);
    return new Line(line.key, line.keyBase64, null, null, line.absence, null, null, null, null);
  }

  /** This line as number {@code number} of an export, counted from 1. */
  Line exported(String clusterId, long number, boolean last) {
    String end = number == 1 ? (last ? WHOLE : BEGIN) : (last ? END : null);
    Long count = END.equals(end) ? number : null;
    return new Line(key, keyBase64, value, valueBase64, version, absence, clusterId, end, count);
  }

  /** The key as it is, or escaped if it is not text that can stand on one line of a terminal. */
  static String printable(Key key) {
    String text = textOf(key.bytes());
    return text == null || text.codePoints().anyMatch(Character::isISOControl)
        ? key.toString()
        : text;
  }

  static Version versionOf(@Nullable String text) {
    try {
      return Version.decode(Long.parseLong(String.valueOf(text)));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("not a version: " + text, e);
    }
  }

  Key toKey() {
    return Key.wrap(bytesOf("key", key, keyBase64));
  }

  @Nullable Version toVersion() {
    Version read = version == null ? null : versionOf(version);
    if (read != null && !read.isExact()) {
      throw new IllegalArgumentException("the version 0 stands for no one state of a key");
    }
    return read;
  }

  Bytes toValue() {
    byte[] bytes = bytesOf("value", value, valueBase64);
    if (bytes.length > Limits.MAX_VALUE_BYTES) {
      throw new IllegalArgumentException("the value is over the limit of 16 MiB");
    }
    return Bytes.wrap(bytes);
  }

  private static byte[] bytesOf(String field, @Nullable String text, @Nullable String base64) {
    if (text != null && base64 == null) {
      return Utf8.encode(text);
    } else if (text == null && base64 != null) {
      // PostgreSQL and base64(1) wrap lines. The MIME decoder would skip any other stray byte too.
      return Base64.getDecoder().decode(base64.replace("\n", "").replace("\r", ""));
    }
    throw new IllegalArgumentException(
        "expected exactly one of \"" + field + "\" and \"" + field + "_base64\"");
  }

  /** The lenient decoder is far quicker, and leaves a sign wherever the strict one would fail. */
  private static @Nullable String textOf(Bytes bytes) {
    String text = bytes.toUtf8();
    if (text.indexOf('\uFFFD') < 0) {
      return text;
    }
    try {
      return UTF_8.newDecoder().decode(bytes.asBuffer()).toString();
    } catch (CharacterCodingException binary) {
      return null;
    }
  }

  private static String base64(Bytes bytes) {
    return Base64.getEncoder().encodeToString(Raw.array(bytes));
  }
}
