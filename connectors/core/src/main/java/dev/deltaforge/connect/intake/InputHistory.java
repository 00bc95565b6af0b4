package dev.deltaforge.connect.intake;

import dev.deltaforge.store.RollbackTarget;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.SourceMove;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** What a source could undo by taking its records again, by the receipts of all batches. */
final class InputHistory {
  /**
   * @param otherBatch the id of another writer's first batch that counts in the input, or null
   * @param hasOldAnswer whether the source answered a rollback in format 6, which marked no skip
   * @param hasQuarantine whether an operator's quarantine counts in the input
   */
  private record State(String otherBatch, boolean hasOldAnswer, boolean hasQuarantine) {}

  private static final State FRESH = new State(null, false, false);

  private final String prefix;
  private final String input;

  /** By the number of the batch that led to each. */
  private final NavigableMap<Long, State> states = new TreeMap<>();

  /** The number of the rollback that the source has yet to answer, or 0. */
  private long pausedBy;

  private long last;

  /** Reads all receipts, which is slow. */
  InputHistory(Store store, String source, String input) {
    this.prefix = SourceMove.idPrefixOf(source);
    this.input = input;
    states.put(0L, FRESH);
    store.receiptsAfter(0).forEachOrdered(this::add);
  }

  /** Returns how many batches it has read. */
  long batches() {
    return last;
  }

  Optional<String> otherBatch() {
    return Optional.ofNullable(now().otherBatch);
  }

  boolean mayHaveUnmarkedSkip() {
    return now().hasOldAnswer;
  }

  boolean hasQuarantine() {
    return now().hasQuarantine;
  }

  private State now() {
    return states.lastEntry().getValue();
  }

  private void add(Receipt receipt) {
    last = receipt.number();
    State next = now();
    Optional<RollbackTarget> rollback = RollbackTarget.of(receipt);
    if (rollback.isPresent()) {
      next = states.floorEntry(rollback.get().inputVersion()).getValue();
      pausedBy = last;
    } else if (!receipt.id().startsWith(prefix)) {
      if (next.otherBatch == null && receipt.byInput().stream().anyMatch(this::hasLines)) {
        next = new State(receipt.id(), next.hasOldAnswer, next.hasQuarantine);
      } else if (isOperatorsQuarantine(receipt)) {
        next = new State(next.otherBatch, next.hasOldAnswer, true);
      }
    } else {
      // Since format 7, the id of an answer has no step.
      if (pausedBy > 0
          && receipt.content().equals(SourceMove.ALONE)
          && Folders.numberIn(receipt.id().substring(prefix.length())) >= 0) {
        // An answer lasts as long as its rollback.
        states.put(pausedBy, states.floorEntry(pausedBy).getValue());
        states
            .tailMap(pausedBy)
            .replaceAll((number, it) -> new State(it.otherBatch, true, it.hasQuarantine));
        next = now();
      } else if (hasLines(receipt)
          && Batch.Kind.ofContent(receipt.content()) == Batch.Kind.SNAPSHOT) {
        next = new State(null, false, next.hasQuarantine);
      }
      pausedBy = 0;
    }
    if (!next.equals(now())) {
      states.put(last, next);
    }
  }

  private boolean isOperatorsQuarantine(Receipt receipt) {
    return receipt.input().equals(input)
        && Batch.Kind.ofContent(receipt.content()) == Batch.Kind.QUARANTINE
        && !receipt.content().startsWith(Batch.AUTOMATIC_QUARANTINE);
  }

  private boolean hasLines(Receipt share) {
    return share.input().equals(input)
        && !share.content().equals(SourceMove.ALONE)
        && !Batch.Kind.ofContent(share.content()).namesRecords();
  }
}
