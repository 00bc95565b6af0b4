package dev.deltaforge.store.blob;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdDictTrainer;
import com.github.luben.zstd.ZstdException;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.zset.Checksums;
import dev.deltaforge.zset.Compression.ContextPool;
import dev.deltaforge.zset.io.FileIO;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.io.Serializable;
import java.util.List;
import java.util.Optional;

/**
 * Names a file that holds a zstd dictionary. A page of 2 KB that is compressed alone takes about
 * 40% more room than among its neighbours, and a dictionary makes up for that.
 *
 * <p>All blob files of a set share one, so that bodies can be copied between them as they are. A
 * version names it for as long as it names a blob file that uses it. Since a few damaged bytes
 * would otherwise cost every small body of the set, the file holds the dictionary twice.
 */
public record BlobDictionary(String file, int size, int checksum) implements Serializable {
  /** A larger body has enough context of its own, and is compressed without the dictionary. */
  public static final int LARGEST_BODY = 16 << 10;

  private static final int SAMPLE_BYTES_PER_BYTE = 32;
  private static final int LEAST_BYTES = 256;
  private static final int COPIES = 2;

  /** Trains one and writes it durably, unless the samples are too few for zstd. */
  public static Optional<BlobDictionary> train(List<byte[]> bodies, FileIO files, String path) {
    int sampled = bodies.stream().mapToInt(body -> body.length).sum();
    ZstdDictTrainer trainer =
        trainer(sampled, Math.max(LEAST_BYTES, sampled / SAMPLE_BYTES_PER_BYTE));
    bodies.forEach(trainer::addSample);
    byte[] bytes;
    try {
      bytes = trainer.trainSamples();
    } catch (ZstdException tooFewSamples) {
      return Optional.empty();
    }
    try (NewFile out = files.create(path)) {
      for (int copy = 0; copy < COPIES; copy++) {
        out.write(bytes, 0, bytes.length);
      }
      out.finish();
    }
    return Optional.of(new BlobDictionary(path, bytes.length, Checksums.of(bytes)));
  }

  /** Reads the first copy that passes its checksum. */
  public DictionaryCodec load(FileIO files) {
    try (OpenFile in = files.open(file)) {
      return read(in);
    }
  }

  /** As {@link #load}, for new bodies, which must not rest on what only a cache still has. */
  public DictionaryCodec loadOriginal(FileIO files) {
    try (OpenFile in = files.open(file)) {
      return read(in.behindCopy().orElse(in));
    }
  }

  private DictionaryCodec read(OpenFile in) {
    byte[] bytes = new byte[size];
    for (boolean retried = false; ; retried = true) {
      for (int copy = 0; copy < COPIES; copy++) {
        in.read((long) copy * size, bytes, 0, size);
        if (Checksums.of(bytes) == checksum) {
          return new DictionaryCodec(this, bytes);
        }
      }
      if (retried || !in.distrust()) {
        throw new DamagedFileException(file, "the dictionary in it fails its checksum");
      }
    }
  }

  private static ZstdDictTrainer trainer(int sampleBytes, int dictionaryBytes) {
    try {
      return new ZstdDictTrainer(sampleBytes, dictionaryBytes, 1);
    } catch (NoSuchMethodError olderZstd) {
      // That of Spark 4.0, which we must then use, trains only for its default level.
      return new ZstdDictTrainer(sampleBytes, dictionaryBytes);
    }
  }

  /** Packs and unpacks bodies with a {@link BlobDictionary}. For one thread. */
  public static final class DictionaryCodec {
    private static final ContextPool<ZstdCompressCtx> COMPRESSORS =
        new ContextPool<>(ZstdCompressCtx::new);
    private static final ContextPool<ZstdDecompressCtx> DECOMPRESSORS =
        new ContextPool<>(ZstdDecompressCtx::new);

    /** In a zstd frame, the low two bits of this byte give the size of its dictionary's id. */
    private static final int FRAME_DESCRIPTOR = 4;

    private final BlobDictionary dictionary;
    private final byte[] bytes;
    private ZstdDictCompress forPacking;
    private ZstdDictDecompress forUnpacking;

    DictionaryCodec(BlobDictionary dictionary, byte[] bytes) {
      this.dictionary = dictionary;
      this.bytes = bytes;
    }

    /** Returns whether the frame at {@code offset} was packed with a dictionary. */
    static boolean isNeededBy(byte[] frame, int offset) {
      return (frame[offset + FRAME_DESCRIPTOR] & 3) != 0;
    }

    BlobDictionary dictionary() {
      return dictionary;
    }

    int compress(byte[] raw, int offset, int size, byte[] into) {
      if (forPacking == null) {
        forPacking = new ZstdDictCompress(bytes, 1);
      }
      ZstdCompressCtx context = COMPRESSORS.take();
      int packed =
          context.loadDict(forPacking).compressByteArray(into, 0, into.length, raw, offset, size);
      COMPRESSORS.giveBack(context);
      return packed;
    }

    void decompress(byte[] packed, int offset, int size, byte[] into, int rawSize) {
      if (forUnpacking == null) {
        forUnpacking = new ZstdDictDecompress(bytes);
      }
      ZstdDecompressCtx context = DECOMPRESSORS.take();
      context.loadDict(forUnpacking).decompressByteArray(into, 0, rawSize, packed, offset, size);
      DECOMPRESSORS.giveBack(context);
    }
  }
}
