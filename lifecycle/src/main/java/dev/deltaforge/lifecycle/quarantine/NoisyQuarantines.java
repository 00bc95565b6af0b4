package dev.deltaforge.lifecycle.quarantine;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.store.text.FieldText;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Says what pending lines have done to the quarantines of an input that ignores noise. That depends
 * on each key's last line as it was sent, which a salvage cannot pass on.
 */
public final class NoisyQuarantines {
  private final Quarantines quarantines;
  private final Store store;
  private final Input<?> input;
  private final Version head;
  private final List<Batch> pending;
  private final Set<String> suspects;

  /** A key that was quarantined before a batch. The reason is null if that batch has ended it. */
  public record Outcome(List<String> key, String reason) {}

  public NoisyQuarantines(Quarantines quarantines, Input<?> input) {
    this.quarantines = quarantines;
    this.input = input;
    store = quarantines.store();
    head = store.head();
    pending = store.batchesStillLogged(head.inputVersion(), store.accepted());
    suspects =
        quarantines.mayBeQuarantined(input, head, pending).stream()
            .map(Operation.Revision::key)
            .collect(Collectors.toSet());
  }

  /** Returns nothing for a published batch. Throws if a pending one before it is lost. */
  public List<Outcome> of(long number, Batch share) {
    long place = number - head.inputVersion() - 1;
    if (suspects.isEmpty() || place < 0) {
      return List.of();
    } else if (place >= pending.size() || !pending.get((int) place).id().equals(share.id())) {
      throw new DamagedFileException(Folders.LOGS, "it lacks a batch before " + number);
    }
    List<String> words = suspectsIn(share).stream().flatMap(List::stream).toList();
    if (words.isEmpty()) {
      return List.of();
    }
    List<RecordKey> keys = RecordKey.parseAll(input, words, store.partitions());
    KeyLookup before = quarantines.lookUp(input, head, pending.subList(0, (int) place), keys);
    KeyLookup after = quarantines.lookUp(input, head, pending.subList(0, (int) place + 1), keys);
    return keys.stream()
        .filter(key -> !before.quarantined(key).isEmpty())
        .map(key -> new Outcome(key.fields(), after.reason(key).orElse(null)))
        .toList();
  }

  private Set<List<String>> suspectsIn(Batch share) {
    Set<List<String>> keys = new LinkedHashSet<>();
    RowReader in = new RowReader();
    try (SegmentReader files = new SegmentReader(store.storage())) {
      for (Part part : share.parts()) {
        for (Cursor line = files.cursor(part.index()); line.next(); ) {
          input.keyShape().skip(in.reset(line.row(), PartLayout.HEADER));
          int end = in.position();
          if (suspects.contains(HexFormat.of().formatHex(line.row(), PartLayout.HEADER, end))) {
            int start = PartLayout.HEADER - Partitions.PREFIX;
            keys.add(
                FieldText.wordsOf(input.keyShape(), Arrays.copyOfRange(line.row(), start, end)));
          }
        }
      }
    }
    return keys;
  }
}
