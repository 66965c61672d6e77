package dev.rangefence.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Key;
import dev.rangefence.core.Version;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConflictExceptionTest {
  @ParameterizedTest
  @ValueSource(longs = {7, 0, -(1L << 30)})
  void itIsWholeAfterSerialization(long encoded) throws Exception {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
      out.writeObject(new ConflictException(Key.of("x"), Version.decode(encoded)));
    }

    try (ObjectInputStream in =
        new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray()))) {
      ConflictException copy = (ConflictException) in.readObject();
      assertThat(copy.key()).contains(Key.of("x"));
      assertThat(copy.current().encode()).isEqualTo(encoded);
    }
  }
}
