package dev.rangefence.net.internal;
/** For a trial: 1 prepares, 2 claims the lock, 4 lingers, 8 wakes a spare for every four jobs, 16 the first at six. */
final class Knob {
  static volatile int v = 1;
  static {
    String file = System.getProperty("knob");
    if (file != null) {
      Thread t = new Thread(() -> {
        while (true) {
          try { Thread.sleep(100); v = Integer.parseInt(java.nio.file.Files.readString(java.nio.file.Path.of(file)).strip()); }
          catch (Exception none) { v = (int) (System.nanoTime() >> 28) & 31; }
        }
      });
      t.setDaemon(true); t.start();
    }
  }
}
