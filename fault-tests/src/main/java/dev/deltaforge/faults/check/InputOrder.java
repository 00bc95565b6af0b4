package dev.deltaforge.faults.check;

import static dev.deltaforge.faults.check.Promise.ONCE;

import dev.deltaforge.faults.history.Event.Acknowledged;
import dev.deltaforge.faults.history.Event.Began;
import dev.deltaforge.faults.history.Event.Described;
import dev.deltaforge.faults.history.Event.Misused;
import dev.deltaforge.faults.history.Event.Sent;
import dev.deltaforge.faults.history.Event.Status;
import dev.deltaforge.faults.history.History;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The order of the batches. Acknowledgements and versions each say which batch has which place, and
 * all must tell one story.
 */
final class InputOrder {
  private final Findings findings;
  private final Began began;
  private final Map<String, Sent> sent = new HashMap<>();
  private final Map<Long, String> idAt = new HashMap<>();
  private final Map<String, Long> placeOf = new HashMap<>();

  InputOrder(History history, Findings findings) {
    this.findings = findings;
    began = history.beginning();
    history.all(Sent.class).forEach(batch -> sent.put(batch.id(), batch));
    Set<String> calledNew = new HashSet<>();
    for (Acknowledged ack : history.all(Acknowledged.class).toList()) {
      place(ack.id(), ack.inputVersion(), ack);
      findings.expect(
          ONCE, ack.duplicate() || calledNew.add(ack.id()), "A batch was new twice", ack);
    }
    history.all(Described.class).forEach(this::placeBatchesOf);
    for (Misused misuse : history.all(Misused.class).toList()) {
      boolean refused = misuse.status() == misuse.expected() || Checker.isPutOff(misuse.status());
      findings.expect(ONCE, refused, "A bad batch or a reused id was not refused as such", misuse);
    }
    if (!began.shared()) {
      long accepted = history.all(Status.class).mapToLong(Status::accepted).max().orElse(0);
      for (long place = 1; place <= accepted; place++) {
        findings.expect(ONCE, idAt.containsKey(place), "No batch owns up to a place", place);
      }
    }
  }

  /** Returns this load's batches, by their places. */
  NavigableMap<Long, Sent> batches() {
    NavigableMap<Long, Sent> batches = new TreeMap<>();
    idAt.forEach(
        (place, id) -> {
          if (sent.containsKey(id)) {
            batches.put(place, sent.get(id));
          }
        });
    return batches;
  }

  private void placeBatchesOf(Described version) {
    List<String> ids = version.description().batchIds();
    long place = version.description().head().inputVersion() - ids.size();
    for (String id : ids) {
      place(id, ++place, version.description().head());
      boolean foreign = began.shared() && !id.startsWith(began.tag());
      findings.expect(
          ONCE, foreign || sent.containsKey(id), "A version has a batch that it must not", id);
    }
  }

  private void place(String id, long place, Object source) {
    String owner = idAt.computeIfAbsent(place, free -> id);
    long first = placeOf.computeIfAbsent(id, unplaced -> place);
    findings.expect(ONCE, owner.equals(id), "Two batches have one place", place, owner, id, source);
    findings.expect(ONCE, first == place, "A batch has two places", id, first, place, source);
  }
}
