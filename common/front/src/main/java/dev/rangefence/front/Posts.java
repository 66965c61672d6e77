package dev.rangefence.front;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.rangefence.core.Key;
import dev.rangefence.core.internal.Fronted;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Reads the keys that waiting writers have spelled out in locks. posts.sql has the format. */
final class Posts {
  /** One writer's request: once {@code keys} are dropped, it wants {@code receipt} in its box. */
  record Post(int pid, long receipt, List<Key> keys) {
    int box() {
      return pid % BOXES;
    }
  }

  private static final int BOXES = 64;
  private static final int DATA_BITS = 48;
  private static final int DATA_BYTES = DATA_BITS / Byte.SIZE;
  private static final int FIRST_TICKET_SLOT = 128;

  private final MessageDigest sha512;

  Posts() {
    try {
      this.sha512 = MessageDigest.getInstance("SHA-512");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Takes each lock with the process that holds it. */
  List<Post> read(long secret, Integer[] pids, Long[] locks) {
    Map<Integer, List<Long>> byProcess = new HashMap<>();
    for (int i = 0; i < pids.length; i++) {
      byProcess.computeIfAbsent(pids[i], _ -> new ArrayList<>()).add(locks[i]);
    }
    List<Post> posts = new ArrayList<>();
    byProcess.forEach((pid, held) -> {
      held.sort(null);
      if (isWhole(held)) {
        long ticket = held.removeLast() & ((1L << DATA_BITS) - 1);
        posts.add(unmask(pid, stream(secret, ticket, pid, held.size()), held));
      }
    });
    return posts;
  }

  /** A writer may be seen while it takes its locks, or gives them back. */
  private static boolean isWhole(List<Long> sorted) {
    int parts = sorted.size() - 1;
    return parts > 0
        && slotOf(sorted.getLast()) == FIRST_TICKET_SLOT + parts - 1
        && IntStream.range(0, parts).allMatch(slot -> slotOf(sorted.get(slot)) == slot);
  }

  private static int slotOf(long lock) {
    return Byte.toUnsignedInt((byte) (lock >>> DATA_BITS));
  }

  private ByteBuffer stream(long secret, long ticket, int pid, int parts) {
    int blocks = Math.ceilDiv(Long.BYTES + parts * DATA_BYTES, sha512.getDigestLength());
    ByteBuffer stream = ByteBuffer.allocate(blocks * sha512.getDigestLength());
    ByteBuffer seed = ByteBuffer.allocate(2 * Long.BYTES + 2 * Integer.BYTES);
    for (int block = 0; block < blocks; block++) {
      seed.clear().putLong(secret).putLong(ticket).putInt(pid).putInt(block);
      stream.put(sha512.digest(seed.array()));
    }
    return stream.flip();
  }

  /** Any user can take such locks. They then spell nonsense, whose receipt no writer wants. */
  private static Post unmask(int pid, ByteBuffer stream, List<Long> parts) {
    long receipt = stream.getLong();
    ByteBuffer text = ByteBuffer.allocate(parts.size() * DATA_BYTES);
    for (long part : parts) {
      for (int shift = DATA_BITS - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
        text.put((byte) ((part >>> shift) ^ stream.get()));
      }
    }
    List<Key> keys =
        Arrays.stream(new String(text.array(), UTF_8).split("\0", -1))
            .filter(key -> !key.isEmpty())
            .map(key -> Fronted.PREFIX + key)
            .filter(key -> key.getBytes(UTF_8).length <= Fronted.MAX_KEPT_KEY_BYTES)
            .map(Key::of)
            .toList();
    return new Post(pid, receipt, keys);
  }
}
