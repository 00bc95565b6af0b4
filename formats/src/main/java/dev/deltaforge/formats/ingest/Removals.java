package dev.deltaforge.formats.ingest;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Segment;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers which keys have lost their records in recent batches, by a delete, an exact line, a
 * snapshot or a rollback. Noise must not stand for such a record. Once an input's fields have
 * changed, a quarantine counts too: only a whole line can be compared with one of other fields. It
 * holds hashes of keys, and reads each batch once. Thread-safe.
 */
final class Removals {
  private static final Logger LOG = LoggerFactory.getLogger(Removals.class);
  private static final long MOST_KEYS = LocalAcceptor.HEAP_BYTES / 64 / 100;
  private static final String ANY_INPUT = "";

  private final Store store;
  private final Map<String, OfInput> byInput = new ConcurrentHashMap<>();

  /**
   * By input, or for any, the last batch that is known to remove all records, until it is
   * published.
   */
  private final Map<String, Long> ofAll = new ConcurrentHashMap<>();

  /** By input, the last quarantine, until it is published. */
  private final Map<String, Long> quarantines = new ConcurrentHashMap<>();

  private final Cache<String, Boolean> refused =
      Caffeine.newBuilder().maximumSize(10_000).executor(Runnable::run).build();
  private final Cache<Segment, long[]> deletes =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(LocalAcceptor.HEAP_BYTES / 128)
          .<Segment, long[]>weigher((index, all) -> 400 + Long.BYTES * all.length)
          .build();

  /** The receipts of so many batches have been seen. */
  private long receiptsSeen = -1;

  Removals(Store store) {
    this.store = store;
  }

  /**
   * Returns the inputs for whose noise a batch would be refused, if this version is the newest. The
   * empty name stands for all.
   */
  List<String> wholeLinesFor(String id, long version) {
    if (hasRefused(id)) {
      return List.of(ANY_INPUT);
    }
    try {
      followReceipts(version);
      if (!ofAll.isEmpty() || !quarantines.isEmpty()) {
        long published = store.version(version).inputVersion();
        quarantines.values().removeIf(batch -> batch <= published);
        quarantines.forEach(
            (input, batch) -> {
              if (hasChangedFields(input)) {
                ofAll.merge(input, batch, Math::max);
              }
            });
        ofAll.values().removeIf(batch -> batch <= published);
      }
    } catch (DeltaForgeException e) {
      LOG.debug("The upload goes on, and its guard will decide.", e);
    }
    return List.copyOf(ofAll.keySet());
  }

  static boolean includes(List<String> inputs, String input) {
    return inputs.contains(input) || inputs.contains(ANY_INPUT);
  }

  /** Has the next try at this batch keep its lines whole, whether or not it asks for that. */
  void noteRefusal(String id) {
    refused.put(id, true);
  }

  boolean hasRefused(String id) {
    return refused.getIfPresent(id) != null;
  }

  /** This only spares refusals, so it may miss a batch. */
  private synchronized void followReceipts(long version) {
    long accepted = store.knownAccepted();
    long from = receiptsSeen < 0 ? store.version(version).inputVersion() : receiptsSeen;
    for (Receipt batch : store.knownReceiptsAfter(from).orElse(List.of())) {
      for (Receipt share : batch.byInput()) {
        Batch.Kind kind = Batch.Kind.ofContent(share.content());
        if (kind == Batch.Kind.ROLLBACK || kind == Batch.Kind.SNAPSHOT) {
          ofAll.merge(share.input(), batch.number(), Math::max);
        } else if (kind == Batch.Kind.QUARANTINE) {
          quarantines.merge(share.input(), batch.number(), Math::max);
        }
      }
    }
    receiptsSeen = accepted;
  }

  /** Takes the hashes of the keys that a part deletes, from someone who has just read it. */
  void noteDeletes(Part part, long[] keys) {
    deletes.put(part.index(), keys);
  }

  /**
   * Returns the hashes of the keys whose records a batch removes, or nothing if that may be any. So
   * it is also if more than {@code mostLines} would have to be read.
   */
  Optional<long[]> by(Batch batch, InputKeys keys, long mostLines) {
    LongStream.Builder all = LongStream.builder();
    for (Batch share : Batch.byInput(List.of(batch))) {
      if (removesNothing(share.input(), share.content(), keys)) {
        continue;
      } else if (share.kind() == Batch.Kind.ROLLBACK || share.snapshot()) {
        return Optional.empty();
      } else if (share.operation() instanceof Operation.Quarantine quarantine) {
        quarantine.records().stream()
            .map(it -> ByteBuffer.wrap(HexFormat.of().parseHex(it.key())))
            .forEach(key -> all.add(InputKeys.hashOf(key)));
      }
      boolean isExact = RedactionGuard.isExact(share.content());
      Function<Part, long[]> known = part -> isExact ? null : deletes.getIfPresent(part.index());
      long unread =
          share.parts().stream().filter(it -> known.apply(it) == null).mapToLong(Part::lines).sum();
      if (unread > (isExact ? Math.min(mostLines, MOST_KEYS) : mostLines)) {
        return Optional.empty();
      }
      Function<Part, long[]> get =
          part -> Objects.requireNonNullElseGet(known.apply(part), () -> read(part, keys, isExact));
      Optional<List<long[]>> found =
          Damage.unlessDamaged(
              () ->
                  unread == 0
                      ? share.parts().stream().map(get).toList()
                      : store.storage().each(share.parts(), get));
      if (found.isEmpty()) {
        return Optional.empty();
      }
      found.get().forEach(hashes -> LongStream.of(hashes).forEach(all));
    }
    return Optional.of(all.build().toArray());
  }

  /** Returns whether one input's share of a batch shows by its content that it is harmless. */
  private boolean removesNothing(String input, String content, InputKeys keys) {
    Batch.Kind kind = Batch.Kind.ofContent(content);
    if (kind == Batch.Kind.ROLLBACK || !input.equals(keys.input())) {
      return kind != Batch.Kind.ROLLBACK;
    }
    return kind == Batch.Kind.CHANGES
        ? ContentNotes.in(content, ContentNotes.DELETES).isPresent()
            && !RedactionGuard.isExact(content)
        : kind == Batch.Kind.RELEASE || (kind == Batch.Kind.QUARANTINE && !hasChangedFields(input));
  }

  private boolean hasChangedFields(String input) {
    InputSchema schema = Schemas.known(store).changed().get(input);
    return schema != null && (schema.versions().size() > 1 || schema.servesAnOlderJob());
  }

  private long[] read(Part part, InputKeys keys, boolean isExact) {
    LongStream.Builder found = LongStream.builder();
    keys.forEachLine(
        List.of(part),
        (line, keyEnd) -> {
          PartLayout.Kind kind = PartLayout.kindOf(line.row(), keyEnd, line.length());
          if (kind == PartLayout.Kind.DELETE || (isExact && kind == PartLayout.Kind.UPSERT)) {
            found.add(InputKeys.hashOf(InputKeys.keyOf(line, PartLayout.HEADER, keyEnd)));
          }
        });
    long[] hashes = found.build().toArray();
    if (!isExact) {
      noteDeletes(part, hashes);
    }
    return hashes;
  }

  /** Whether any of some keys has lost its record, as far as the first so many batches go. */
  record Verdict(long upTo, boolean isRemoved) {}

  /**
   * Judges the batches after an input version, or returns nothing if those are no longer all known.
   *
   * @param hashes sorted, or null for all keys
   */
  Optional<Verdict> after(long inputVersion, InputKeys keys, long[] hashes) {
    return byInput
        .computeIfAbsent(keys.input(), any -> new OfInput())
        .after(inputVersion, keys, hashes);
  }

  /** The removals by the batches after {@code from}, up to {@code upTo}. */
  private final class OfInput {
    private static final int BATCHES_AT_ONCE = 1000;

    private final Map<Long, Long> lastOfKey = new HashMap<>();
    private long from;
    private long upTo = -1;
    private long lastOfAll;
    private long lastOfAny;

    /** The keys of the batches up to here took too much room, so those are not read again. */
    private long forgotten;

    /** The last quarantine that was read before the input's fields had changed. */
    private long ignoredQuarantine;

    synchronized Optional<Verdict> after(long inputVersion, InputKeys keys, long[] hashes) {
      if (inputVersion > upTo
          || (forgotten <= inputVersion && inputVersion < from)
          || (ignoredQuarantine > inputVersion && hasChangedFields(keys.input()))) {
        ignoredQuarantine = 0;
        lastOfKey.clear();
        from = inputVersion;
        upTo = inputVersion;
        lastOfAll = 0;
        lastOfAny = 0;
      }
      for (long accepted = store.knownAccepted(); upTo < accepted; ) {
        readUpTo(Math.min(accepted, upTo + BATCHES_AT_ONCE), keys);
      }
      boolean isRemoved =
          lastOfAll > inputVersion
              || (lastOfAny > inputVersion
                  && (hashes == null
                      || LongStream.of(hashes)
                          .anyMatch(it -> lastOfKey.getOrDefault(it, 0L) > inputVersion)));
      return Optional.of(new Verdict(upTo, isRemoved)).filter(it -> inputVersion >= from);
    }

    /** Clean-up takes a published batch out of the log, but leaves its receipt. */
    private void readUpTo(long end, InputKeys keys) {
      List<Batch> logged = store.batchesStillLogged(upTo, end);
      long cleaned = end - upTo - logged.size();
      if (cleaned > 0) {
        List<Receipt> receipts = store.receiptsBetween(upTo, upTo + cleaned);
        if (receipts.size() < cleaned) {
          add(upTo + cleaned, null, keys.input());
        }
        for (Receipt receipt : receipts.size() < cleaned ? List.<Receipt>of() : receipts) {
          if (!receipt.byInput().stream()
              .allMatch(it -> removesNothing(it.input(), it.content(), keys))) {
            add(receipt.number(), null, keys.input());
          }
        }
        upTo += cleaned;
      }
      for (Batch batch : logged) {
        if (batch.kind() == Batch.Kind.QUARANTINE && !hasChangedFields(keys.input())) {
          ignoredQuarantine = upTo + 1;
        }
        add(upTo + 1, by(batch, keys, Long.MAX_VALUE).orElse(null), keys.input());
        upTo++;
      }
    }

    private void add(long batch, long[] hashes, String input) {
      if (hashes != null && lastOfKey.size() + hashes.length > MOST_KEYS) {
        from = Math.max(from, Math.min(upTo, store.head().inputVersion()));
        forgotten = from;
        lastOfKey.values().removeIf(it -> it <= from);
      }
      if (hashes == null || lastOfKey.size() + hashes.length > MOST_KEYS) {
        lastOfKey.clear();
        lastOfAll = batch;
        ofAll.merge(input, batch, Math::max);
      } else if (hashes.length > 0) {
        LongStream.of(hashes).forEach(it -> lastOfKey.put(it, batch));
        lastOfAny = batch;
      }
    }
  }
}
