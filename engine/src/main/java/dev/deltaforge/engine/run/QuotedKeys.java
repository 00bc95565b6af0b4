package dev.deltaforge.engine.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.engine.input.SampleRotation;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.json.Json;
import dev.deltaforge.store.Draft;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.VersionLog;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Erases the keys that the version log quotes: hot ones, and those at which the sample stands.
 *
 * <p>The log drops its entries only by epochs. So if the epoch of an erasing run quotes a key that
 * is gone, versions that change nothing fill it. Those would push other versions out of those that
 * are kept, so they come only if the run's base is the only one.
 */
public record QuotedKeys(Store store) {
  /** A start of a key that is still kept gives nothing away. It is looked for this widely. */
  private static final int MOST_PARTITIONS = 64;

  /** Says why the version after {@code base}, with this report and state, will leave keys. */
  public Optional<String> obstacleAfter(Version base, JsonNode report, State state) {
    long oldest = store.kept().oldest();
    List<VersionLog.Inline> entries =
        store.remnants().entriesBeside(store.numberAfter(base.number()));
    // An entry that is still kept outlasts the last step's clean-up just as an expired one does.
    return 1 < oldest && oldest < base.number() && quoteOthersThan(entries, report, state)
        ? Optional.of("the version log quotes keys, since more than one version is kept")
        : Optional.empty();
  }

  /** Completes the erasure by the full run that has published this version. */
  public void eraseBefore(long number) {
    List<VersionLog.Inline> entries = store.remnants().entriesBeside(number);
    if (entries.isEmpty()
        || store.kept().oldest() < entries.get(entries.size() - 1).version().number()
        || !store.atHead(
            head -> quoteOthersThan(entries, head.report(), store.state(head.number())))) {
      return;
    }
    for (Version head = store.head();
        store.remnants().shareAnEpoch(number, head.number());
        head = store.head()) {
      try (Draft draft = store.draft(head)) {
        draft.commit(sameAs(head, draft.number()), store.state(head.number()), List.of());
      } catch (DeltaForgeException e) {
        if (e.code() != ErrorCode.LOST_RACE) {
          throw e;
        }
      }
    }
  }

  private static Version sameAs(Version head, long number) {
    ObjectNode report = head.report().deepCopy();
    report.setAll(
        (ObjectNode) Json.WIRE.tree(RunReport.none(number, head.inputVersion(), head.report())));
    report.set("mode", Json.WIRE.tree(Mode.INCREMENTAL));
    report.put("reason", "an erasure fills the version log's epoch");
    return new Version(
        number, head.inputVersion(), Instant.now(), List.of(), head.job(), head.tables(), report);
  }

  private boolean quoteOthersThan(List<VersionLog.Inline> entries, JsonNode report, State state) {
    Set<String> hot = hotKeysIn(report, state);
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      Set<String> found = new HashSet<>();
      for (VersionLog.Inline entry : entries) {
        if (!hot.containsAll(hotKeysIn(entry.version().report(), entry.state()))) {
          return true;
        }
        for (SampleRotation.Range range : SampleRotation.queueIn(entry.state())) {
          if (range.from().length > 0
              && found.add(range.input() + Arrays.toString(range.from()))
              && !startsAKey(
                  range, reader.set(state.segments(SetNames.fingerprints(range.input()))))) {
            return true;
          }
        }
      }
      return false;
    }
  }

  private boolean startsAKey(SampleRotation.Range range, ZSetCursor kept) {
    byte[] start = new byte[Partitions.PREFIX + range.from().length];
    System.arraycopy(range.from(), 0, start, Partitions.PREFIX, range.from().length);
    for (int i = 0; i < Math.min(MOST_PARTITIONS, store.partitions()); i++) {
      Partitions.set(start, (range.partition() + i) % store.partitions());
      if (kept.select(start, start.length).next()) {
        return true;
      }
    }
    return false;
  }

  private static Set<String> hotKeysIn(JsonNode report, State state) {
    Set<String> keys = new HashSet<>(report.findValuesAsText("dearest_key"));
    keys.addAll(Plan.hotKeysIn(state));
    keys.remove("");
    return keys;
  }
}
