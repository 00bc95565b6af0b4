package dev.deltaforge.formats.ingest;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.formats.marker.Rebasing;
import dev.deltaforge.protocol.Headers;
import dev.deltaforge.protocol.Submission.Noise;
import dev.deltaforge.store.PendingReader;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.Precondition;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.Version;
import java.util.List;
import java.util.OptionalLong;

/**
 * Refuses noise markers that might bring back a record which an exact batch has replaced since
 * their basis. The tables would be right, but the store would again hold what was redacted.
 */
final class RedactionGuard implements Precondition {
  private final InputKeys keys;
  private final Store store;
  private final List<Part> parts;
  private final Noise noise;
  private final ErrorCode ifRefused;
  private volatile long judgedUpTo;

  RedactionGuard(InputKeys keys, List<Part> parts, Noise noise, ErrorCode ifRefused) {
    this.keys = keys;
    store = keys.store();
    this.parts = parts.stream().filter(it -> Part.noiseIn(List.of(it)) > 0).toList();
    this.noise = noise;
    this.ifRefused = ifRefused;
  }

  /** Returns a batch's content, with a note if the batch is exact. */
  static String noted(String content, Noise noise) {
    return noise == Noise.EXACT ? ContentNotes.with(content, ContentNotes.EXACT, "yes") : content;
  }

  @Override
  public void check() {
    if (noise == Noise.EXACT) {
      throw refusal("The batch is exact, but a file was staged without " + Headers.EXACT);
    }
    long accepted = store.knownAccepted();
    if (mayHaveExactAfter(inputVersionOfBasis())) {
      try (PendingReader reader = new PendingReader(store)) {
        accepted =
            reader
                .read(this::soundUpTo)
                .orElseThrow(
                    () ->
                        refusal("The batch repeats records that an exact batch may have replaced"));
      }
    }
    judgedUpTo = accepted;
  }

  @Override
  public boolean holdsAfter(long logged, List<Batch> sameEntry) {
    return !mayHaveExactAfter(judgedUpTo)
        && sameEntry.stream().noneMatch(batch -> isExact(batch.content()));
  }

  /** Returns 0 if the oldest basis has expired. */
  private long inputVersionOfBasis() {
    try {
      return store.version(Part.basesOf(parts).first()).inputVersion();
    } catch (DeltaForgeException e) {
      return 0;
    }
  }

  /** Returns the input version after these batches, unless a marker may undo an exact one. */
  private OptionalLong soundUpTo(Version head, List<Batch> pending) {
    List<Part> exact =
        Batch.byInput(pending).stream()
            .filter(it -> it.input().equals(keys.input()) && isExact(it.content()))
            .flatMap(it -> it.parts().stream())
            .toList();
    if (!KeyFilter.ofKeysIn(keys, parts).select(exact).isEmpty()
        || !parts.stream()
            .allMatch(it -> Rebasing.hasAllMarkers(store, head.number(), keys.input(), it))) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(head.inputVersion() + pending.size());
  }

  private boolean mayHaveExactAfter(long inputVersion) {
    return store
        .knownReceiptsAfter(inputVersion)
        .map(later -> later.stream().anyMatch(it -> isExact(it.content())))
        .orElse(true);
  }

  static boolean isExact(String content) {
    return content.contains("#" + ContentNotes.EXACT + ":");
  }

  private DeltaForgeException refusal(String why) {
    return new SendAgainException(
        ifRefused,
        "%s. None of the batch was accepted. Send its files again, with the header %s."
            .formatted(why, noise == Noise.EXACT ? Headers.EXACT : Headers.WHOLE_LINES));
  }
}
