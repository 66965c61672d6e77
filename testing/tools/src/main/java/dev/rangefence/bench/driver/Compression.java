package dev.rangefence.bench.driver;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Factory;

/** An experiment: the writer compresses with the codec that VALUE_CODEC names, lz4 or zstd. */
final class Compression {
  private static final String CODEC = System.getenv().getOrDefault("VALUE_CODEC", "none");
  private static final boolean OFF = "none".equals(CODEC);
  private static final boolean LZ4 = "lz4".equals(CODEC);
  private static final LZ4Factory FACTORY = LZ4Factory.nativeInstance();
  private static final ThreadLocal<Compression> OF_THREAD =
      ThreadLocal.withInitial(Compression::new);

  private final ZstdCompressCtx packer = new ZstdCompressCtx().setLevel(1);
  private final ZstdDecompressCtx unpacker = new ZstdDecompressCtx();
  private final byte[] packed = new byte[4 << 20];
  private final byte[] plain = new byte[4 << 20];

  static byte[] pack(byte[] value) {
    if (OFF) {
      return value;
    }
    Compression own = OF_THREAD.get();
    int room = own.packed.length - 4;
    int length =
        LZ4
            ? FACTORY.highCompressor(4).compress(value, 0, value.length, own.packed, 4, room)
            : own.packer.compressByteArray(own.packed, 4, room, value, 0, value.length);
    ByteBuffer.wrap(own.packed).putInt(value.length);
    return Arrays.copyOf(own.packed, 4 + length);
  }

  static ByteBuffer unpack(ByteBuffer value) {
    if (OFF) {
      return value;
    }
    Compression own = OF_THREAD.get();
    int plainLength = value.getInt(value.position());
    int length = value.remaining() - 4;
    value.get(value.position() + 4, own.packed, 0, length);
    if (LZ4) {
      FACTORY.safeDecompressor().decompress(own.packed, 0, length, own.plain, 0, own.plain.length);
    } else {
      own.unpacker.decompressByteArray(own.plain, 0, plainLength, own.packed, 0, length);
    }
    return ByteBuffer.wrap(own.plain, 0, plainLength);
  }
}
