package dev.deltaforge.store;

import dev.deltaforge.store.metadata.MendedTables;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.zset.Segment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Walks back through the kept versions, and says what the tables of each are read from besides what
 * those of the next are. That costs one entry of the log for each version, where {@link
 * KeptVersions#table} costs one for each later version. For one thread.
 */
public final class TableWalk {
  private final KeptVersions kept;
  private final StoreLogs logs;
  private final Set<Long> mendedVersions;
  private boolean hasBegun;
  private boolean isOnMendedTables;

  /**
   * Segments that a version's tables are read from, by their set.
   *
   * @param isWhole whether those are all, so that it needs none of the earlier steps'
   */
  public record Step(long version, Map<String, List<Segment>> sets, boolean isWhole) {}

  TableWalk(KeptVersions kept, StoreLogs logs) {
    this.kept = kept;
    this.logs = logs;
    mendedVersions = kept.mended().versions();
  }

  /**
   * Goes to any version at first, and then to the one before the last. The walk can go on after
   * damage. After {@code EXPIRED}, no version is left.
   */
  public Step stepTo(long number) {
    return kept.reading(number, () -> hasBegun ? next(number) : first(number));
  }

  private Step first(long number) {
    hasBegun = true;
    isOnMendedTables = kept.mendedFor(number).isPresent();
    return whole(number, name -> kept.table(number, name).all());
  }

  private Step next(long number) {
    long base = KeptVersions.baseIn(logs.retentionState().peek(), number);
    Optional<MendedTables.Copy> copy =
        mendedVersions.contains(number) ? kept.mendedAt(number) : Optional.empty();
    long later = logs.versions().after(number);
    isOnMendedTables =
        copy.isPresent() || (isOnMendedTables && logs.versions().delta(later).isPresent());
    if (copy.isEmpty() && (isOnMendedTables || base != number)) {
      return new Step(number, kept.deltaFor(number, later).sets(), false);
    }
    State own = copy.map(MendedTables.Copy::tables).orElseGet(() -> kept.state(number));
    return whole(number, name -> own.segments(Table.setOf(name)));
  }

  private Step whole(long number, Function<String, List<Segment>> segmentsOf) {
    Map<String, List<Segment>> sets = new HashMap<>();
    for (Table table : kept.version(number).tables()) {
      sets.put(Table.setOf(table.name()), segmentsOf.apply(table.name()));
    }
    return new Step(number, sets, true);
  }
}
