package dev.rangefence.net.internal;
import java.nio.*; import java.nio.channels.*; import java.nio.file.*; import java.util.*;
/** Charges each long turn of a serving loop to what the loop did in it. */
final class Lab {
  static final String DIR = System.getProperty("lab.stalls");
  static final ThreadLocal<Lab> MINE = ThreadLocal.withInitial(() -> DIR != null && Thread.currentThread().getName().matches("cache-\\d.*") ? new Lab() : null);
  static java.lang.management.ThreadMXBean bean;
  final FileChannel stat; final ByteBuffer buf = ByteBuffer.allocateDirect(128);
  final Object[] kinds = new Object[4096]; final long[] took = new long[4096]; int n, depth;
  long waited, cpu, start, second; Object kind; final Map<Object,long[]> sums = new HashMap<>();
  Lab() { try { bean = java.lang.management.ManagementFactory.getThreadMXBean(); stat = FileChannel.open(Path.of("/proc/thread-self/schedstat")); } catch (Exception e) { throw new RuntimeException(e); } }
  static void begin(Object kind) { Lab l = DIR == null ? null : MINE.get(); if (l != null && l.depth++ == 0) { l.kind = kind; l.start = System.nanoTime(); } }
  static void is(Object kind) { Lab l = DIR == null ? null : MINE.get(); if (l != null && l.kind == "read") l.kind = kind; }
  static void end() { Lab l = DIR == null ? null : MINE.get(); if (l != null && --l.depth == 0 && l.n < 4096) { l.kinds[l.n] = l.kind; l.took[l.n++] = System.nanoTime() - l.start; } }
  static void turn() { Lab l = DIR == null ? null : MINE.get(); if (l != null) try { l.endTurn(); } catch (java.io.IOException e) { throw new RuntimeException(e); } }
  long[] of(Object k) { long[] s = sums.get(k); if (s == null) sums.put(k, s = new long[4]); return s; }
  void endTurn() throws java.io.IOException {
    stat.read(buf.clear(), 0); int i = 0; while (buf.get(i++) != ' ') {} long w = 0; for (byte b; (b = buf.get(i++)) != ' '; ) w = 10 * w + b - '0';
    long dw = w - waited; waited = w; long c = bean.getCurrentThreadCpuTime(), dc = c - cpu; cpu = c;
    long wall = 0; for (i = 0; i < n; i++) wall += took[i];
    long lost = Math.max(0, wall - dc - dw), all = dc + dw + lost; boolean slow = all > 700_000;
    for (i = 0; i < n; i++) { long[] s = of(kinds[i]); long t = wall > dc ? (long) ((double) took[i] * dc / wall) : took[i]; s[0]++; s[1] += t; if (slow) s[2] += t; if (t > 500_000) s[3] += t; }
    long[] s = of("NOCORE"); s[0]++; s[1] += dw; if (slow) s[2] += dw; if (dw > 500_000) s[3] += dw;
    s = of("BLOCKED"); s[0]++; s[1] += lost; if (slow) s[2] += lost; if (lost > 500_000) s[3] += lost;
    n = 0; long now = System.currentTimeMillis() / 2000;
    if (now != second) { StringBuilder o = new StringBuilder(); for (var e : sums.entrySet()) { long[] v = e.getValue(); o.append(second).append(' ').append(e.getKey() instanceof Class<?> k ? k.getName() : e.getKey()); for (long x : v) o.append(' ').append(x); o.append('\n'); }
      second = now; sums.clear(); String text = o.toString();
      Files.writeString(Path.of(DIR + "-stalls" + ProcessHandle.current().pid()), text, StandardOpenOption.CREATE, StandardOpenOption.APPEND); cpu = bean.getCurrentThreadCpuTime(); }
  }
}
