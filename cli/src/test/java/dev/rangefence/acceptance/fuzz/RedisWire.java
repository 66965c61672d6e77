package dev.rangefence.acceptance.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.rangefence.core.Address;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.stream.Stream;

/** A gateway's port. */
record RedisWire(Address address) implements Wire {
  @Override
  public byte[] handshake() {
    return command("CLIENT SETINFO LIB-NAME fuzzer");
  }

  @Override
  public void awaitWelcome(Socket socket) throws IOException {
    assertThat(socket.getInputStream().readNBytes(5)).asString(UTF_8).isEqualTo("+OK\r\n");
  }

  @Override
  public List<byte[]> requests() {
    Stream<String> commands =
        Stream.of(
            "HELLO 3 AUTH user secret SETNAME fuzzer",
            "HELLO 3",
            "GET fuzz:a",
            "MGET fuzz:a fuzz:{tag}:b fuzz:a",
            "EXISTS fuzz:a fuzz:c",
            "SET fuzz:a value NX",
            "SET fuzz:a value EX 10",
            "DEL fuzz:a fuzz:c",
            "RF.GET fuzz:a",
            "RF.CAS fuzz:a 117440513 value",
            "RF.CAD fuzz:a -117440513",
            "RF.BATCH CAS {fuzz}a 117440513 value IF {fuzz}b -117440513 IFEMPTY {fuzz}c/",
            "RF.BATCH IFLIST {fuzz}c/ " + "0".repeat(88),
            "RF.LIST {fuzz}c/ EXACT",
            "RF.PAGE {fuzz}c/ AFTER {fuzz}c/a COUNT 5",
            "SELECT 0",
            "INFO server",
            "MULTI",
            "RESET");
    byte[] inline = "GET fuzz:a\r\n".getBytes(UTF_8);
    return Stream.concat(commands.map(RedisWire::command), Stream.of(inline)).toList();
  }

  @Override
  public byte[] frame(byte[] request) {
    return request;
  }

  @Override
  public byte[] claim(long bytes) {
    return ("*3\r\n$3\r\nSET\r\n$6\r\nfuzz:a\r\n$" + bytes + "\r\n").getBytes(UTF_8);
  }

  private static byte[] command(String line) {
    List<String> words = List.of(line.split(" "));
    return words.stream()
        .map(word -> "$" + word.length() + "\r\n" + word + "\r\n")
        .collect(joining("", "*" + words.size() + "\r\n", ""))
        .getBytes(UTF_8);
  }
}
