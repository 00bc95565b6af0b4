package dev.deltaforge.store.read;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.protocol.RowLog;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.store.model.Version;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;

/** Finds the kept versions that changed the rows under a key: one lookup for each that may have. */
public record RowHistory(Store store, TableReader tables) {
  private static final int MOST_BATCHES = 100;
  private static final int MOST_LINES = 40;
  private static final int MOST_BYTES = 256 << 10;

  /**
   * Returns the newest {@code limit} changes in the versions below {@code before}.
   *
   * @param atEachVersion may end the search by throwing
   */
  public RowLog of(String table, List<String> key, long before, int limit, Runnable atEachVersion) {
    Usage.require(
        !key.isEmpty(), "Name a key, or its first fields. For a whole table, use changes.");
    Version head = store.head();
    Pager.KeyPrefixes.requireFit(head.table(table), key);
    List<RowLog.Entry> entries = new ArrayList<>();
    long number = head.number();
    while (number > 0 && number >= before) {
      number = store.numberBefore(number);
    }
    long oldest = store.kept().oldest();
    // A read that misses a file finds out that its version has expired meanwhile.
    LongFunction<Version> kept = it -> it < oldest ? store.version(it) : store.kept().published(it);
    try {
      for (; number > 0 && entries.size() < limit; number = store.numberBefore(number)) {
        atEachVersion.run();
        entryOf(table, key, kept.apply(number), kept).ifPresent(entries::add);
      }
    } catch (DeltaForgeException e) {
      if (e.code() != ErrorCode.EXPIRED) {
        throw e;
      }
      return new RowLog(entries, number, false);
    }
    return new RowLog(entries, Math.max(0, number), number > 0);
  }

  private Optional<RowLog.Entry> entryOf(
      String table, List<String> key, Version version, LongFunction<Version> kept) {
    long from = Math.max(0, store.numberBefore(version.number()));
    Optional<Version> previous = from == 0 ? Optional.empty() : Optional.of(kept.apply(from));
    if (version.findTable(table).equals(previous.flatMap(it -> it.findTable(table)))) {
      return Optional.empty();
    }
    TableChanges changes = tables.changes(table, previous, version);
    if (!changes.fits(key)) {
      return Optional.empty();
    }
    FirstLines lines = new FirstLines();
    try {
      changes.writeTo(lines, key);
    } catch (FirstLines.Enough enough) {
      lines.hasMore = true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (lines.size() == 0) {
      return Optional.empty();
    }
    // No row of an expired version is shown, though its files may still be there.
    store.kept().require(from == 0 ? version.number() : from);
    List<String> ids = store.batchIdsOf(version);
    return Optional.of(
        new RowLog.Entry(
            version.number(),
            version.published(),
            ids.size(),
            ids.stream()
                .limit(MOST_BATCHES)
                .map(id -> new RowLog.Cause(id, SourceMove.filesIn(version, id)))
                .toList(),
            previous.filter(it -> !it.job().equals(version.job())).isPresent()
                ? version.job()
                : null,
            lines
                .toString(UTF_8)
                .lines()
                .map(it -> WIRE.read(it.getBytes(UTF_8), JsonNode.class))
                .toList(),
            lines.hasMore));
  }

  /** Keeps whole lines, and stops their writer once it has enough. */
  private static final class FirstLines extends ByteArrayOutputStream {
    private int lines;
    private boolean isFull;
    private boolean hasMore;

    private static final class Enough extends RuntimeException {
      private static final long serialVersionUID = 1;
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
      for (int i = offset; i < offset + length; i++) {
        if (isFull) {
          throw new Enough();
        }
        write(bytes[i]);
        isFull = bytes[i] == '\n' && (++lines == MOST_LINES || size() > MOST_BYTES);
      }
    }
  }
}
