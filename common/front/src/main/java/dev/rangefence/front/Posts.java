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

/** Reads the keys that waiting writers have spelled out in locks. writers.sql has the format. */
final class Posts {
  /** One writer's request: once {@code keys} are dropped, it wants {@code twin} locked. */
  record Post(long twin, List<Key> keys) {}

  private static final int DATA_BITS = 48;
  private static final int DATA_BYTES = DATA_BITS / Byte.SIZE;
  private static final int FIRST_TICKET_SLOT = 128;

  private final long secret;
  private final MessageDigest sha512;

  Posts(long secret) {
    this.secret = secret;
    try {
      this.sha512 = MessageDigest.getInstance("SHA-512");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Takes each lock with the process that holds it. */
  List<Post> read(Integer[] pids, Long[] locks) {
    Map<Integer, List<Long>> byProcess = new HashMap<>();
    for (int i = 0; i < pids.length; i++) {
      byProcess.computeIfAbsent(pids[i], _ -> new ArrayList<>()).add(locks[i]);
    }
    List<Post> posts = new ArrayList<>();
    byProcess.forEach((pid, held) -> {
      held.sort(null);
      if (isWhole(held)) {
        long ticket = held.removeLast() & ((1L << DATA_BITS) - 1);
        long twin = ((long) (pid & Short.MAX_VALUE) << DATA_BITS) | ticket;
        posts.add(new Post(twin, keys(ticket, held)));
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

  private List<Key> keys(long ticket, List<Long> parts) {
    ByteBuffer text = ByteBuffer.allocate(parts.size() * DATA_BYTES);
    ByteBuffer seed = ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES);
    ByteBuffer mask = ByteBuffer.allocate(0);
    int block = 0;
    for (long part : parts) {
      for (int shift = DATA_BITS - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
        if (!mask.hasRemaining()) {
          seed.clear().putLong(secret).putLong(ticket).putInt(block++);
          mask = ByteBuffer.wrap(sha512.digest(seed.array()));
        }
        text.put((byte) ((part >>> shift) ^ mask.get()));
      }
    }
    return Arrays.stream(new String(text.array(), UTF_8).split("\0", -1))
        .filter(key -> !key.isEmpty())
        .map(key -> Key.of(Fronted.PREFIX + key))
        .toList();
  }
}
