package dev.deltaforge.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.google.common.collect.Lists;
import dev.deltaforge.faults.history.Event.Sent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.GZIPOutputStream;

/**
 * Sends each batch as several files, some compressed, staged at any servers and accepted at any.
 * After an unknown outcome it offers the same receipts again, or cuts the batch anew, which must
 * make no difference.
 */
final class Stager {
  private static final int MOST_FILES = 4;

  private final Calls calls;
  private final Function<String, Sent> batchNamed;
  private final String name;
  private final Supplier<String> taker;
  private final Random random;
  private Sent unanswered;
  private List<String> receipts = List.of();
  private int batches;

  Stager(
      Calls calls,
      Function<String, Sent> batchNamed,
      String name,
      Supplier<String> taker,
      long seed) {
    this.taker = taker;
    this.calls = calls;
    this.batchNamed = batchNamed;
    this.name = name;
    this.random = new Random(seed);
  }

  void step() {
    if (unanswered == null) {
      unanswered = calls.record(batchNamed.apply(nextId()));
      receipts = List.of();
    }
    finish();
  }

  /** Sends the batch whose outcome is still unknown, if there is one. */
  void finish() {
    if (unanswered == null) {
      return;
    }
    if (receipts.isEmpty() || random.nextBoolean()) {
      receipts = stage(unanswered.lines().lines().toList());
    }
    boolean duplicate = calls.accept(calls.anyServer(), unanswered, receipts).duplicate();
    unanswered = null;
    if (!duplicate && random.nextInt(8) == 0) {
      calls.acceptSpent(calls.anyServer(), nextId(), receipts);
    }
  }

  private List<String> stage(List<String> lines) {
    int linesInEach = Math.max(1, lines.size() / (1 + random.nextInt(MOST_FILES)));
    return Lists.partition(lines, linesInEach).stream()
        .map(file -> stageFile(String.join("\n", file).getBytes(UTF_8)))
        .toList();
  }

  private String stageFile(byte[] lines) {
    return switch (random.nextInt(3)) {
      case 0 -> calls.stage(taker.get(), "part.jsonl.gz", gzip(lines));
      case 1 -> calls.stage(taker.get(), "part.jsonl.zst", Zstd.compress(lines));
      default -> calls.stage(taker.get(), "part.jsonl", lines);
    };
  }

  private static byte[] gzip(byte[] plain) {
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(plain);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  private String nextId() {
    return name + "-" + batches++;
  }
}
