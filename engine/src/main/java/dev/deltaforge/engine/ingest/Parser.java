package dev.deltaforge.engine.ingest;

import dev.deltaforge.api.Input;
import dev.deltaforge.engine.ingest.json.BadLineException;
import dev.deltaforge.engine.ingest.json.Checks;
import dev.deltaforge.engine.ingest.json.LineReader;
import dev.deltaforge.engine.ingest.stream.Buffers;
import dev.deltaforge.engine.ingest.stream.Chunk;
import dev.deltaforge.engine.ingest.stream.Chunker;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.sorted.SegmentFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Turns the sources of one batch into parts. Several are read side by side, each by one thread,
 * which unpacks it and hands its chunks to whoever is free. Each chunk becomes one part.
 *
 * <p>A failure stops all that comes after it and nothing that comes before, so the first bad line
 * is always the one that is found.
 */
final class Parser {
  private static final int SMALL_CHUNK_MIB = 2;
  private static final int LARGE_CHUNK_MIB = 16;

  /** From here on parts are large, so that the list of them stays short. */
  private static final long LARGE_BATCH_BYTES = 256 << 20;

  private final Input<?> input;
  private final byte[] secret;
  private final Buffers buffers;
  private final Workers workers;
  private final SegmentFile file;
  private final AtomicLong batchBytes;
  private final AtomicInteger firstFailed = new AtomicInteger(Integer.MAX_VALUE);

  /** What became of a chunk. If it has a problem, that is in the last of the lines it counts. */
  private record Piece(Parsed parsed, int lines, String problem) {}

  /** Takes the batch to have {@code otherBytes} besides what it is given to parse. */
  Parser(
      Input<?> input,
      byte[] secret,
      Buffers buffers,
      Workers workers,
      SegmentFile file,
      long otherBytes) {
    this.input = input;
    this.secret = secret;
    this.buffers = buffers;
    this.workers = workers;
    this.file = file;
    this.batchBytes = new AtomicLong(otherBytes);
  }

  /** Returns what each source held, once the file is durable. */
  List<Parsed> parse(List<? extends Source> sources) {
    List<CompletableFuture<Parsed>> results =
        Stream.generate(CompletableFuture<Parsed>::new).limit(sources.size()).toList();
    AtomicInteger next = new AtomicInteger();
    Supplier<Void> reader =
        () -> {
          for (int i; (i = next.getAndIncrement()) < sources.size(); ) {
            int number = i;
            results.get(i).completeAsync(() -> parse(sources.get(number), number), Runnable::run);
          }
          return null;
        };
    for (int i = 1; i < Math.min(workers.threads(), sources.size()); i++) {
      workers.share(reader);
    }
    reader.get();
    List<Parsed> parsed = Workers.join(results);
    file.finish();
    return parsed;
  }

  private Parsed parse(Source source, int number) {
    Format format = Format.of(source);
    List<CompletableFuture<Piece>> pieces = new ArrayList<>();
    try (Chunker chunker = new Chunker(() -> format.lines(source, input), buffers)) {
      while (chunker.hasNext() && number < firstFailed.get()) {
        int mib = batchBytes.get() < LARGE_BATCH_BYTES ? SMALL_CHUNK_MIB : LARGE_CHUNK_MIB;
        source.gather(format.bytesNeededFor((long) mib << 20));
        Chunk chunk = chunker.next(mib);
        batchBytes.addAndGet(chunk.length());
        Supplier<Piece> work = () -> parse(chunk, number);
        pieces.add(chunker.hasNext() ? workers.share(work) : Workers.doHere(work));
      }
      chunker.checkEnd();
    } catch (IOException e) {
      fail(number);
      String reason = Objects.requireNonNullElse(e.getMessage(), "the file ends too soon");
      String problem = "cannot be read: " + reason.replaceFirst("\\.$", "");
      pieces.add(CompletableFuture.completedFuture(new Piece(null, 1, problem)));
    } catch (RuntimeException | Error e) {
      fail(number);
      pieces.add(CompletableFuture.failedFuture(e));
    }
    return join(source, Workers.join(pieces));
  }

  private Piece parse(Chunk chunk, int number) {
    LineReader lines = new LineReader(input, chunk.bytes(), 0, chunk.length());
    try (chunk) {
      Checks<?> checks = new Checks<>(input);
      PartWriter part = new PartWriter(file, secret);
      while (lines.next()) {
        checks.check(lines);
        part.add(lines);
      }
      return new Piece(part.finish(), lines.line(), null);
    } catch (BadLineException e) {
      fail(number);
      return new Piece(null, lines.line(), e.getMessage());
    } catch (RuntimeException | Error e) {
      fail(number);
      throw e;
    }
  }

  private void fail(int number) {
    firstFailed.accumulateAndGet(number, Math::min);
  }

  private static Parsed join(Source source, List<Piece> pieces) {
    long line = 0;
    for (Piece piece : pieces) {
      line += piece.lines();
      if (piece.problem() != null) {
        throw new DeltaForgeException(
            ErrorCode.BAD_INPUT,
            """
            Cannot accept the batch: %s %d of %s %s.
            None of the batch was accepted. Mend that file, then submit the batch again."""
                .formatted(Format.of(source).unit, line, source.name(), piece.problem()));
      }
    }
    Parsed parsed = Parsed.join(pieces.stream().map(Piece::parsed).toList());
    long blank = line - parsed.content().lines();
    return new Parsed(
        parsed.parts(), parsed.content(), Format.of(source) == Format.WARC ? blank : 0);
  }
}
