package dev.deltaforge.engine.ingest.part;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.github.luben.zstd.ZstdCompressCtx;
import dev.deltaforge.api.Input;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.ingest.json.LineReader;
import dev.deltaforge.engine.ingest.stream.Packing;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.*;
import java.util.concurrent.Callable;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4Factory;

/** Times each phase of ingest by itself, given one tick as .gz and as .zst, and a scratch file. */
public final class IngestFloors {
  record Page(String url, String html) {}

  private static final Input<Page> PAGES = Input.of("pages", Page.class, "url");
  private static final byte[] OUT = new byte[256 << 10];
  private static final int BLOCK = 33 << 10;

  public static void main(String[] args) throws Exception {
    byte[] gz = Files.readAllBytes(Path.of(args[0]));
    byte[] zst = Files.readAllBytes(Path.of(args[1]));
    Path scratch = Path.of(args[2]);
    byte[] lines = Packing.ZSTD.unpack(new ByteArrayInputStream(zst)).readAllBytes();
    byte[] padded = Arrays.copyOf(lines, lines.length + LineReader.PADDING);
    time("gzip, ours", () -> drain(Packing.GZIP.unpack(new ByteArrayInputStream(gz))));
    time("gzip, JDK", () -> drain(new GZIPInputStream(new ByteArrayInputStream(gz), 1 << 16)));
    time("zstd", () -> drain(Packing.ZSTD.unpack(new ByteArrayInputStream(zst))));
    time("scanner", () -> scanner(padded, lines.length));
    time("Jackson", () -> jackson(lines));
    time(
        "SHA-256",
        () ->
            blocks(
                lines,
                2048,
                at -> new Fingerprints(new byte[32]).add(lines, at, at + 2048).finish().length));
    for (int level : new int[] {1, -1, -5, -20}) {
      ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(level);
      time(
          "zstd " + level,
          () ->
              blocks(
                  lines,
                  BLOCK,
                  at -> zstd.compressByteArray(OUT, 0, OUT.length, lines, at, BLOCK)));
    }
    var lz4 = LZ4Factory.fastestInstance().fastCompressor();
    time("LZ4", () -> blocks(lines, BLOCK, at -> lz4.compress(lines, at, BLOCK, OUT, 0)));
    time("write and sync, raw", () -> write(scratch, lines));
    time("write and sync, packed", () -> write(scratch, zst));
  }

  private static long scanner(byte[] bytes, int length) {
    LineReader lines = new LineReader(PAGES, bytes, length);
    RowWriter row = new RowWriter();
    long size = 0;
    while (lines.next()) {
      lines.writeKey(row.truncate(0));
      if (!lines.isDelete()) {
        lines.writeRest(row);
      }
      size += row.length();
    }
    return size;
  }

  /** Flatters Jackson: it lets overlong UTF-8 and objects that span lines pass. */
  private static long jackson(byte[] bytes) throws IOException {
    RowWriter row = new RowWriter();
    long size = 0;
    try (JsonParser json = new JsonFactory().createParser(bytes)) {
      while (json.nextToken() == JsonToken.START_OBJECT) {
        row.truncate(0);
        for (String name; (name = json.nextFieldName()) != null; json.skipChildren()) {
          json.nextToken();
          if (name.equals("url") || name.equals("html")) {
            row.writeString(json.getText());
          }
        }
        size += row.length();
      }
    }
    return size;
  }

  private static long drain(InputStream in) throws IOException {
    try (in) {
      long size = 0;
      for (int count; (count = in.read(OUT)) >= 0; ) {
        size += count;
      }
      return size;
    }
  }

  private static long blocks(byte[] bytes, int size, java.util.function.IntUnaryOperator work) {
    long sum = 0;
    for (int at = 0; at + size <= bytes.length; at += size) {
      sum += work.applyAsInt(at);
    }
    return sum;
  }

  private static long write(Path file, byte[] bytes) throws IOException {
    try (FileChannel out =
        FileChannel.open(
            file,
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      for (int at = 0; at < bytes.length; ) {
        at += out.write(ByteBuffer.wrap(bytes, at, Math.min(OUT.length, bytes.length - at)));
      }
      out.force(true);
      return out.size();
    }
  }

  private static void time(String phase, Callable<Long> work) throws Exception {
    long[] cpu = new long[15];
    long size = 0;
    long wall = System.nanoTime();
    for (int i = 0; i < cpu.length; i++) {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      size = work.call();
      cpu[i] = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    }
    Arrays.sort(cpu);
    System.out.printf(
        "%-24s %6.1f ms CPU %6.1f ms wall %,12d bytes%n",
        phase, cpu[cpu.length / 2] / 1e6, (System.nanoTime() - wall) / 1e6 / cpu.length, size);
  }
}
