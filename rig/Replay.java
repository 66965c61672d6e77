package dev.rangefence.client.copies;
import dev.rangefence.client.*; import dev.rangefence.core.*; import java.util.*;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
/** 33,000 reads a second through the real table. A copy saves messages from its second answer on. */
public class Replay {
  public static void main(String[] a) {
    String kind = a[0]; int minutes = Integer.parseInt(a[1]);
    Heap heap = new Heap() { public long maxBytes() { return 4L << 30; } public long usedBytes() { return 0; } public boolean wasCollected() { return false; } };
    CopyTable table = new CopyTable(Copies.BOTH, new Room(new HeapShare(heap), OptionalLong.empty()));
    SplittableRandom r = new SplittableRandom(Long.getLong("seed", 1));
    double skew = Double.parseDouble(System.getProperty("skew", "0.99"));
    var zipf = new RejectionInversionZipfSampler(r::nextLong, 300_000_000, skew);
    int objects = kind.equals("fold") ? Integer.getInteger("objects", 300_000) : 0, head = 8;
    while (objects > 0 && Math.pow(head, -skew) * (objects - head) > (Math.pow(3e8, 1 - skew) - Math.pow(head, 1 - skew)) / (1 - skew)) head++;
    Bytes[] values = new Bytes[1024];
    for (int i = 0; i < values.length; i++) values[i] = Bytes.wrap(new byte[(int) Math.max(16, Integer.getInteger("bytes", 20000) * Math.exp(r.nextGaussian() - 0.5))]);
    Set<Long> leased = new HashSet<>(); Copy copy = new Copy(); Source source = new Source(1, 1);
    StringBuilder out = new StringBuilder(); long shift = 0;
    for (int t = 1; t <= minutes * 6; t++) {
      long sent = 0, bytes = 0;
      if (kind.equals("shift") && t == 31) shift = 1L << 32;
      for (int i = 0; i < 330_000; i++) {
        long id = kind.equals("once") ? r.nextLong() >>> 8 : kind.equals("even") ? r.nextInt(10_000_000) : zipf.sample();
        if (objects > 0 && id > head) id = r.nextInt(head + 1, objects);
        boolean absent = r.nextInt(10) == 0; id = 2 * (id + shift) + (absent ? 1 : 0);
        Key key = Key.of("k" + id);
        Bytes value = absent ? Bytes.EMPTY : values[(int) ((id * 0x9E3779B97F4A7C15L) >>> 54)];
        boolean held = table.find(key) >= 0;
        if (!held) { leased.remove(id); sent++; bytes += value.length(); } else if (leased.add(id)) sent++;
        float earlier = held ? 0 : table.countMiss(key.hashCode());
        if (held || table.mayAdmit(value.length(), earlier)) table.learn(key, 1, value, earlier, 0, source, null, copy);
      }
      if (t == 6 || t == 12 || t == 30 || t == 36 || t == 60 || t == 90 || t == minutes * 6)
        out.append(String.format(" | %dm %.2f %dKB %dMiB", t / 6, 8.0 * sent / 330_000, 8 * bytes / 330_000_000, table.usedBytes() >> 20));
    }
    System.out.println(kind + " " + System.getProperty("n", "") + out);
  }
}
