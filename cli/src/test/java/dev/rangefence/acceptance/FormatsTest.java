package dev.rangefence.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaCodeUnit;
import dev.rangefence.core.codec.Codec;
import dev.rangefence.core.codec.Tag;
import dev.rangefence.core.link.Protocol;
import java.io.IOException;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A codec follows its record's declaration, so an innocent edit can change what is on the wire or
 * on disk. This compares the shape of every such type with the listing in {@code formats.txt}.
 */
class FormatsTest {
  private static final Path LISTING = Cli.CHECKOUT.resolve("cli/src/test/formats.txt");
  private static final Path FOUND = Cli.CHECKOUT.resolve("cli/target/formats.txt");
  private static final List<String> TOOLS = List.of("bench", "verify", "faults");

  private final Map<String, String> shapes = new TreeMap<>();

  @Test
  void noFormatChangesUnnoticed() throws IOException {
    ArchitectureTest.SHIPPED.stream()
        .filter(type -> !TOOLS.contains(ArchitectureTest.moduleOf(type)))
        .flatMap(type -> type.getCodeUnits().stream())
        .filter(FormatsTest::derivesACodec)
        .flatMap(code -> code.getReferencedClassObjects().stream())
        .forEach(literal -> describe(literal.getValue().reflect()));
    Files.write(FOUND, shapes.entrySet().stream().map(e -> e.getKey() + e.getValue()).toList());

    assertThat(FOUND)
        .as("After raising the version of the protocol or disk format, copy this over the listing")
        .hasSameTextualContentAs(LISTING);
  }

  private static boolean derivesACodec(JavaCodeUnit code) {
    return code.getMethodCallsFromSelf().stream()
        .map(call -> call.getTargetOwner())
        .anyMatch(
            owner -> owner.isEquivalentTo(Codec.class) || owner.isEquivalentTo(Protocol.class));
  }

  private String describe(Class<?> type) {
    String name = type.getTypeName().replaceFirst("^(dev\\.rangefence|java\\.\\w+)\\.", "");
    if (type.getName().startsWith("dev.rangefence.") && !shapes.containsKey(name)) {
      shapes.put(name, "");
      shapes.put(name, shapeOf(type));
    }
    return name.substring(name.lastIndexOf('.') + 1);
  }

  private String shapeOf(Class<?> type) {
    Tag tag = type.getAnnotation(Tag.class);
    if (type.isEnum()) {
      return " is one of " + Arrays.toString(type.getEnumConstants());
    } else if (type.isRecord()) {
      return Arrays.stream(type.getRecordComponents())
          .map(component -> describe(component.getAnnotatedType()) + " " + component.getName())
          .collect(joining(", ", (tag == null ? "" : " #" + tag.value()) + " (", ")"));
    } else if (type.isSealed()) {
      Arrays.stream(type.getPermittedSubclasses()).forEach(this::describe);
    }
    return "";
  }

  private String describe(AnnotatedType use) {
    String shape =
        use instanceof AnnotatedParameterizedType list
            ? "[" + describe(list.getAnnotatedActualTypeArguments()[0]) + "]"
            : describe((Class<?>) use.getType());
    return use.isAnnotationPresent(Nullable.class) ? shape + "?" : shape;
  }
}
