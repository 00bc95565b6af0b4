package dev.deltaforge.lifecycle.check;

import dev.deltaforge.protocol.Hold.FailedCheck;
import dev.deltaforge.store.model.Table;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/** All that operators have approved of a result. Each approval adds its hold's findings. */
record Approvals(List<Holds.Entry> entries) {
  /** Returns the smallest size to which the table may shrink. */
  OptionalLong sizeOf(Table table) {
    return findingsOn(table).mapToLong(FailedCheck::rows).min();
  }

  boolean coverAllOf(Table table) {
    return findingsOn(table).anyMatch(it -> it.digest().equals(table.digest().hex()));
  }

  boolean cover(FailedCheck finding) {
    return entries.stream().anyMatch(it -> it.hold().contents().contains(finding.content()));
  }

  /** Returns the hashes of the table's approved rows. */
  Set<Long> rowsOf(Table table) {
    Set<Long> hashes = new HashSet<>();
    for (FailedCheck finding : findingsOn(table).toList()) {
      entries.stream()
          .flatMap(it -> Stream.ofNullable(it.rows().get(finding.digest())))
          .forEach(it -> hashes.addAll(it.hashes()));
    }
    return hashes;
  }

  private Stream<FailedCheck> findingsOn(Table table) {
    return entries.stream()
        .flatMap(it -> it.hold().checks().stream())
        .filter(it -> it.table().equals(table.name()));
  }
}
