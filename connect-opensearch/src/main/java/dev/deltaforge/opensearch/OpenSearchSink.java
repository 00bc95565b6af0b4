package dev.deltaforge.opensearch;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.SinkTable;
import dev.deltaforge.connect.sink.Step;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Keeps each table in an index, behind an alias that has the table's name. Each load makes a new
 * index, whose name ends in the sink's owner and the table's generation.
 *
 * <p>Three rules stop a process that wakes in an old step. A document's external version is its
 * step's number, and a deleted key keeps a tombstone. Writers use a second alias, which goes with
 * its index, so they cannot create that index again. And a new step deletes the indexes of
 * unfinished loads, so those cannot be swapped in later.
 */
final class OpenSearchSink implements Sink {
  private static final String WRITERS = ".write";

  private final SearchCluster cluster;
  private final String owner;
  private final String prefix;
  private final Pattern ownName;
  private final CheckpointDocument checkpoint;
  private List<Index> listed;

  /** One of this sink's indexes, and whether it is the one behind its table's alias. */
  private record Index(String name, String alias, long generation, boolean isLive) {}

  OpenSearchSink(SearchCluster cluster, String owner, String prefix) {
    this.cluster = cluster;
    this.owner = owner;
    this.prefix = prefix;
    ownName =
        Pattern.compile(
            "(%s.+)\\.%s\\.(\\d{1,18})".formatted(Pattern.quote(prefix), Pattern.quote(owner)));
    checkpoint = new CheckpointDocument(cluster, prefix + "deltaforge." + owner);
  }

  static String checkName(String name) {
    if (!name.matches("[a-z0-9][a-z0-9_.-]{0,150}")) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "'%s' cannot name an index of OpenSearch. Use a-z, 0-9, and after the first character also _ . and -."
              .formatted(name));
    }
    return name;
  }

  @Override
  public Optional<String> checkpoint() throws IOException {
    return checkpoint.read();
  }

  @Override
  public boolean has(SinkTable table) throws IOException {
    if (listed == null) {
      listed = ownIndexes();
    }
    return listed.stream().anyMatch(index -> index.isLive() && index.name().equals(indexOf(table)));
  }

  @Override
  public void begin(Step step) throws IOException {
    List<SinkTable> loaded = step.tables().stream().filter(step::loads).toList();
    if (step.tables().stream().map(this::aliasOf).distinct().count() < step.tables().size()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "Two tables' names differ only in case, and an index has a name in lower case. Send only one of them.");
    }
    for (SinkTable table : loaded) {
      refuseIfForeign(aliasOf(table));
    }
    checkpoint.replace(step, step.before(), step.begun());
    dropUnfinishedLoads(step);
    for (SinkTable table : loaded) {
      cluster.ask(
          "PUT", "/" + indexOf(table), Map.of("aliases", Map.of(writersAliasOf(table), Map.of())));
      Mappings.complete(cluster, indexOf(table), table);
    }
  }

  @Override
  public Writer writer(Step step, SinkTable table) {
    return new BulkWriter(cluster, writersAliasOf(table), table, step);
  }

  @Override
  public void commit(Step step, List<Receipt> receipts) throws IOException {
    // An index that was made after a later step began must never be swapped in.
    if (!checkpoint.read().equals(Optional.of(step.begun()))) {
      throw step.overtaken();
    }
    if (!step.tables().isEmpty()) {
      // This also fails if an index has gone since the step was planned.
      cluster.ask(
          "POST",
          step.tables().stream().map(this::indexOf).collect(joining(",", "/", "/_refresh")),
          null);
    }
    List<Object> actions = new ArrayList<>();
    step.tables().stream()
        .filter(step::loads)
        .forEach(table -> actions.add(show(indexOf(table), aliasOf(table))));
    Set<String> wanted = step.tables().stream().map(this::indexOf).collect(Collectors.toSet());
    ownIndexes().stream()
        .filter(index -> index.generation() < step.number() && !wanted.contains(index.name()))
        .forEach(index -> actions.add(remove(index)));
    applyAtOnce(actions);
    checkpoint.replace(step, step.begun(), step.after());
  }

  @Override
  public void close() throws IOException {
    cluster.close();
  }

  /** Names the live indexes too, so that the request fails if a load has just replaced one. */
  private void dropUnfinishedLoads(Step step) throws IOException {
    List<Index> earlier =
        ownIndexes().stream().filter(index -> index.generation() < step.number()).toList();
    if (!earlier.stream().allMatch(Index::isLive)) {
      applyAtOnce(
          earlier.stream()
              .map(index -> index.isLive() ? show(index.name(), index.alias()) : remove(index))
              .toList());
    }
  }

  private void applyAtOnce(List<Object> actions) throws IOException {
    if (!actions.isEmpty()) {
      cluster.ask("POST", "/_aliases", Map.of("actions", actions));
    }
  }

  private static Object show(String index, String alias) {
    Object noTombstones =
        Map.of("bool", Map.of("must_not", Map.of("term", Map.of(Mappings.TOMBSTONE, true))));
    return Map.of("add", Map.of("index", index, "alias", alias, "filter", noTombstones));
  }

  private static Object remove(Index index) {
    return Map.of("remove_index", Map.of("index", index.name()));
  }

  private void refuseIfForeign(String alias) throws IOException {
    for (var index :
        cluster
            .ask("GET", "/" + alias + "/_alias?ignore_unavailable=true&expand_wildcards=all", null)
            .properties()) {
      if (ifOwn(index).isEmpty()) {
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE,
            "In OpenSearch, '%s' names the index '%s', which this sink did not make. It was left as it is. Delete it, or add the sink with --option prefix=TEXT."
                .formatted(alias, index.getKey()));
      }
    }
  }

  private List<Index> ownIndexes() throws IOException {
    return cluster
        .ask("GET", "/%s*.%s.*/_alias".formatted(prefix, owner), null)
        .propertyStream()
        .flatMap(index -> ifOwn(index).stream())
        .toList();
  }

  /** A user's copy, such as "restored_" and our name, lacks the writers' alias of its own name. */
  private Optional<Index> ifOwn(Map.Entry<String, JsonNode> index) {
    Matcher name = ownName.matcher(index.getKey());
    JsonNode aliases = index.getValue().path("aliases");
    return name.matches() && aliases.has(name.group() + WRITERS)
        ? Optional.of(
            new Index(
                name.group(),
                name.group(1),
                Long.parseLong(name.group(2)),
                aliases.has(name.group(1))))
        : Optional.empty();
  }

  private String aliasOf(SinkTable table) {
    return checkName(prefix + table.name().toLowerCase(Locale.ROOT));
  }

  private String indexOf(SinkTable table) {
    return "%s.%s.%s".formatted(aliasOf(table), owner, table.generation());
  }

  private String writersAliasOf(SinkTable table) {
    return indexOf(table) + WRITERS;
  }
}
