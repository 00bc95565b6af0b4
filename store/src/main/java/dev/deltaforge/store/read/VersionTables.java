package dev.deltaforge.store.read;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The tables of one version, each indexed when it is first read. Thread-safe. */
final class VersionTables {
  private final Store store;
  private final Version version;
  private final Map<String, TableFiles> indexed = new ConcurrentHashMap<>();

  VersionTables(Store store, Version version) {
    this.store = store;
    this.version = version;
  }

  Version version() {
    return version;
  }

  TableFiles table(String name) {
    TableFiles known = indexed.get(name);
    return known != null ? known : indexed.computeIfAbsent(name, this::index);
  }

  Optional<TableFiles> find(String name) {
    boolean there = version.tables().stream().anyMatch(table -> table.name().equals(name));
    return there ? Optional.of(table(name)) : Optional.empty();
  }

  void requireKept() {
    store.kept().require(version.number());
  }

  private TableFiles index(String name) {
    return new TableFiles(
        version.table(name),
        store.state(version.number()).segments(Table.setOf(name)),
        store.partitions());
  }
}
