package dev.deltaforge.formats.ingest;

import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.formats.ingest.Removals.Verdict;
import dev.deltaforge.formats.marker.Rebasing;
import dev.deltaforge.protocol.Headers;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submission.Noise;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.Precondition;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.Version;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Refuses noise markers that might bring back a record which has been deleted, undone or redacted
 * since their basis. The tables would be right, but the store would again hold bytes that someone
 * has taken out.
 */
final class RedactionGuard implements Precondition {
  /** Beyond this, to read the lines that came meanwhile would hold up other batches. */
  private static final long MOST_LATE_LINES = 100_000;

  /** With more noise than this, or more deletes, a batch counts as having all keys. */
  private static final long MOST_KEYS = LocalAcceptor.HEAP_BYTES / 32 / Long.BYTES;

  private static final int PARTS_AT_ONCE = 64;

  private final InputKeys keys;
  private final Store store;
  private final Removals removals;
  private final List<Part> noisy;
  private final Submission submission;
  private final ErrorCode ifRefused;

  /** The sorted hashes of the markers' keys, or null if they are too many. */
  private final long[] noise;

  private volatile long judgedUpTo;

  /** Throws if the batch itself deletes a record before a marker stands for it. */
  RedactionGuard(
      InputKeys keys,
      Removals removals,
      List<Part> parts,
      Submission submission,
      ErrorCode ifRefused) {
    this.keys = keys;
    store = keys.store();
    this.removals = removals;
    noisy = parts.stream().filter(it -> Part.noiseIn(List.of(it)) > 0).toList();
    this.submission = submission;
    this.ifRefused = ifRefused;
    if (submission.noise() == Noise.EXACT) {
      throw refusal(
          "The batch is exact, but a file was staged without " + Headers.EXACT, Headers.EXACT);
    }
    noise = noiseIn(parts);
  }

  /** Returns a batch's content, with a note if the batch is exact. */
  static String noted(String content, Noise noise) {
    return noise == Noise.EXACT ? ContentNotes.with(content, ContentNotes.EXACT, "yes") : content;
  }

  static boolean isExact(String content) {
    return content.contains("#" + ContentNotes.EXACT + ":");
  }

  @Override
  public void check() {
    Optional<Verdict> verdict;
    try {
      verdict =
          removals.after(store.version(Part.basesOf(noisy).first()).inputVersion(), keys, noise);
    } catch (DeltaForgeException e) {
      // Clean-up may have taken the basis or its batches. The next look reports any lasting
      // failure.
      verdict = Optional.empty();
    }
    judgedUpTo =
        verdict
            .filter(it -> !it.isRemoved())
            .or(() -> store.atHead(this::judgeFrom))
            .filter(it -> !it.isRemoved())
            .orElseThrow(this::removed)
            .upTo();
  }

  /** A record that the newest version has is not removed, whatever came before. */
  private Optional<Verdict> judgeFrom(Version head) {
    return noisy.stream()
            .allMatch(it -> Rebasing.hasAllMarkers(store, head.number(), keys.input(), it))
        ? removals.after(head.inputVersion(), keys, noise)
        : Optional.empty();
  }

  @Override
  public boolean holdsAfter(long logged, List<Batch> sameEntry) {
    if (logged > judgedUpTo) {
      if (!store.batches(judgedUpTo, logged).stream().allMatch(this::isUnaffectedBy)) {
        return false;
      }
      judgedUpTo = logged;
    }
    return sameEntry.stream().allMatch(this::isUnaffectedBy);
  }

  private boolean isUnaffectedBy(Batch batch) {
    return removals
        .by(batch, keys, MOST_LATE_LINES)
        .filter(
            removed ->
                LongStream.of(removed)
                    .allMatch(it -> noise != null && Arrays.binarySearch(noise, it) < 0))
        .isPresent();
  }

  private long[] noiseIn(List<Part> parts) {
    boolean fits = Part.noiseIn(parts) <= MOST_KEYS;
    LongStream.Builder all = LongStream.builder();
    Set<Long> deleted = new HashSet<>();
    for (int first = 0; first < parts.size(); first += PARTS_AT_ONCE) {
      List<Part> some = parts.subList(first, Math.min(parts.size(), first + PARTS_AT_ONCE));
      for (Lines lines : linesOf(some)) {
        if (deleted.size() > MOST_KEYS / Long.BYTES
            || LongStream.of(lines.noise).anyMatch(deleted::contains)) {
          throw removed();
        }
        deleted.addAll(lines.deleted);
        LongStream.of(lines.noise).filter(it -> fits).forEach(all);
      }
    }
    return fits ? all.build().sorted().toArray() : null;
  }

  private List<Lines> linesOf(List<Part> parts) {
    try {
      return store.storage().each(parts, Lines::new);
    } catch (DamagedFileException e) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "A staged file is gone or not whole. None of the batch was accepted. Upload it again.",
          e);
    }
  }

  /** The hashes of the keys of one part's deletes and noise markers. */
  private final class Lines {
    final Set<Long> deleted = new HashSet<>();
    final long[] noise;

    Lines(Part part) {
      LongStream.Builder markers = LongStream.builder();
      keys.forEachLine(
          List.of(part),
          (line, keyEnd) -> {
            long hash = InputKeys.hashOf(InputKeys.keyOf(line, PartLayout.HEADER, keyEnd));
            if (PartLayout.kindOf(line.row(), keyEnd, line.length()) == PartLayout.Kind.DELETE) {
              deleted.add(hash);
            } else if (PartLayout.isNoise(line, keyEnd)) {
              if (deleted.contains(hash)) {
                throw removed();
              }
              markers.add(hash);
            }
          });
      noise = markers.build().toArray();
      removals.noteDeletes(part, deleted.stream().mapToLong(Long::longValue).toArray());
    }
  }

  private DeltaForgeException removed() {
    removals.noteRefusal(submission.id());
    return refusal(
        "The batch repeats records that a delete, a snapshot, a rollback or an exact batch may have removed",
        Headers.WHOLE_LINES);
  }

  private DeltaForgeException refusal(String why, String header) {
    return new SendAgainException(
        ifRefused,
        "%s. None of the batch was accepted. Send its files again, with the header %s."
            .formatted(why, header));
  }
}
