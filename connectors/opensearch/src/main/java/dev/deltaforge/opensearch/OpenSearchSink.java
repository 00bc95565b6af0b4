package dev.deltaforge.opensearch;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.SinkTable;
import dev.deltaforge.connect.sink.Step;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.opensearch.CheckpointDocument.Saved;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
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
 * <p>Three rules stop a process that wakes in an old step. Each write of a row has {@linkplain
 * BulkWriter a condition}. Writers use a second alias, which goes with its index, so they cannot
 * create that index again. And a new step deletes the indexes of unfinished loads, so those cannot
 * be swapped in later.
 *
 * <p>A snapshot takes each shard at its own moment. So the checkpoint's document has the identity
 * of each index, and a table with {@linkplain IndexIdentities another identity} is loaded again.
 */
final class OpenSearchSink implements Sink {
  private static final Pattern ANY_SINKS_INDEX =
      Pattern.compile(".+\\.([a-z][a-z0-9_-]*)\\.\\d{1,18}");

  private static final String WRITERS = ".writers";

  /** Format 6 wrote through this alias, with external versions as its only condition. */
  private static final String OLD_WRITERS = ".write";

  private final SearchCluster cluster;
  private final String owner;
  private final String prefix;
  private final Pattern ownName;
  private final CheckpointDocument checkpoint;
  private Saved saved = new Saved(null, Map.of());
  private IndexIdentities planned;

  /** The identity of each of the step's indexes, from before any of the step's rows was sent. */
  private final Map<String, String> identities = new HashMap<>();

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
    Usage.require(
        name.matches("[a-z0-9][a-z0-9_.-]{0,150}"),
        "'%s' cannot name an index of OpenSearch. Use a-z, 0-9, and after the first character also _ . and -."
            .formatted(name));
    return name;
  }

  @Override
  public Optional<String> checkpoint() throws IOException {
    saved = checkpoint.read().orElse(new Saved(null, Map.of()));
    return Optional.ofNullable(saved.text());
  }

  @Override
  public boolean has(SinkTable table) throws IOException {
    String name = indexOf(table);
    return ownIndexes(planned().indexes()).stream()
            .anyMatch(it -> it.isLive() && it.name().equals(name))
        && planned().isDurable(name)
        && planned().isDurable(checkpoint.index())
        && (saved.indexes() == null
            ? !BulkWriter.hadOtherIds(table)
            : identityOf(table, planned()).equals(saved.indexes().get(name)));
  }

  @Override
  public void begin(Step step) throws IOException {
    List<SinkTable> loaded = step.tables().stream().filter(step::loads).toList();
    Usage.require(
        step.tables().stream().map(this::aliasOf).distinct().count() >= step.tables().size(),
        "Two tables' names differ only in case, and an index has a name in lower case. Send only one of them.");
    for (SinkTable table : loaded) {
      refuseIfForeign(aliasOf(table));
    }
    var begun = new Saved(step.begun(), indexesDuring(step));
    if (!planned().isDurable(checkpoint.index())) {
      cluster.ask("PUT", "/" + checkpoint.index() + "/_settings", IndexIdentities.DURABLE);
    }
    if (step.before() == null) {
      checkpoint.createIndex();
    } else {
      checkpoint.permitOf(step.before()).revoke();
      stopOldWriters();
    }
    checkpoint.permitOf(step.begun()).grant();
    checkpoint.replace(step, step.before(), begun);
    dropUnfinishedLoads(step, begun);
    for (SinkTable table : loaded) {
      cluster.ask(
          "PUT",
          "/" + indexOf(table),
          Map.of(
              "aliases",
              Map.of(writersAliasOf(table), Map.of()),
              "settings",
              IndexIdentities.DURABLE));
      Mappings.complete(cluster, indexOf(table), table);
    }
    IndexIdentities made = loaded.isEmpty() ? planned() : IndexIdentities.read(cluster, pattern());
    for (SinkTable table : step.tables()) {
      identities.put(indexOf(table), identityOf(table, step.loads(table) ? made : planned()));
    }
  }

  @Override
  public Writer writer(Step step, SinkTable table) {
    return new BulkWriter(documentsOf(table), checkpoint.permitOf(step.begun()), table, step);
  }

  @Override
  public void commit(Step step, List<Receipt> receipts) throws IOException {
    // Listed before the check, so none is a later step's.
    IndexIdentities now = IndexIdentities.read(cluster, pattern());
    // An index that was made after a later step began must never be swapped in.
    Saved begun =
        checkpoint.read().filter(it -> it.text().equals(step.begun())).orElseThrow(step::overtaken);
    for (SinkTable table : step.tables()) {
      if (!now.isDurable(indexOf(table))
          || !identityOf(table, now).equals(identities.get(indexOf(table)))) {
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE,
            "The index '%s' may have lost rows while the sink wrote to it. The next try loads it again."
                .formatted(indexOf(table)));
      }
    }
    checkpoint.permitOf(step.begun()).revoke();
    for (SinkTable table : step.changedTables()) {
      documentsOf(table).refreshAndSweep(now.resultWindow(indexOf(table)));
    }
    List<Object> actions = new ArrayList<>();
    List<SinkTable> loaded = step.tables().stream().filter(step::loads).toList();
    for (SinkTable table : loaded) {
      refuseIfForeign(aliasOf(table));
      actions.add(show(indexOf(table), aliasOf(table)));
    }
    Set<String> wanted = step.tables().stream().map(this::indexOf).collect(Collectors.toSet());
    for (Index index : ownIndexes(now.indexes())) {
      if (!wanted.contains(index.name()) && belongs(index, step, begun)) {
        actions.add(remove(index));
      }
    }
    applyAtOnce(actions);
    checkpoint.replace(step, step.begun(), new Saved(step.after(), identities));
  }

  @Override
  public void close() throws IOException {
    cluster.close();
  }

  /**
   * Vouches only for the indexes that the step keeps. The others may be deleted by a request that
   * arrives late, so no later step may keep them.
   */
  private Map<String, String> indexesDuring(Step step) throws IOException {
    Map<String, String> indexes = new HashMap<>();
    if (saved.indexes() != null) {
      saved.indexes().keySet().forEach(name -> indexes.put(name, ""));
      indexes
          .keySet()
          .retainAll(ownIndexes(planned().indexes()).stream().map(Index::name).toList());
    }
    for (SinkTable table : step.tables()) {
      indexes.put(indexOf(table), step.loads(table) ? "" : identityOf(table, planned()));
    }
    return indexes;
  }

  /** The owner may also have a sink whose prefix begins with this one's, or the other way round. */
  private boolean belongs(Index index, Step step, Saved begun) {
    return begun.indexes().containsKey(index.name())
        || step.tables().stream().map(this::aliasOf).anyMatch(index.alias()::equals);
  }

  /** Names the live indexes too, so that the request fails if a load has just replaced one. */
  private void dropUnfinishedLoads(Step step, Saved begun) throws IOException {
    List<Index> earlier =
        ownIndexes(IndexIdentities.list(cluster, pattern())).stream()
            .filter(index -> index.generation() < step.number() && belongs(index, step, begun))
            .toList();
    if (!earlier.stream().allMatch(Index::isLive)) {
      applyAtOnce(
          earlier.stream()
              .map(index -> index.isLive() ? show(index.name(), index.alias()) : remove(index))
              .toList());
    }
  }

  private void stopOldWriters() throws IOException {
    List<Object> actions = new ArrayList<>();
    for (Index index : ownIndexes(planned().indexes())) {
      String name = index.name();
      if (planned().indexes().path(name).path("aliases").has(name + OLD_WRITERS)) {
        actions.add(Map.of("remove", Map.of("index", name, "alias", name + OLD_WRITERS)));
        actions.add(Map.of("add", Map.of("index", name, "alias", name + WRITERS)));
      }
    }
    applyAtOnce(actions);
  }

  private Documents documentsOf(SinkTable table) {
    return new Documents(cluster, writersAliasOf(table));
  }

  private void applyAtOnce(List<Object> actions) throws IOException {
    if (!actions.isEmpty()) {
      cluster.ask("POST", "/_aliases", Map.of("actions", actions));
    }
  }

  /** An alias can have only one write index, so of two sinks that want it, one is refused. */
  private static Object show(String index, String alias) {
    Object noTombstones =
        Map.of("bool", Map.of("must_not", Map.of("term", Map.of(Mappings.TOMBSTONE, true))));
    return Map.of(
        "add",
        Map.of("index", index, "alias", alias, "filter", noTombstones, "is_write_index", true));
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
        Matcher other = ANY_SINKS_INDEX.matcher(index.getKey());
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE,
            "In OpenSearch, '%s' names the index '%s', which this sink did not make. It was left as it is. Delete it, or add the sink with --option prefix=TEXT.%s"
                .formatted(
                    alias,
                    index.getKey(),
                    other.matches() && !other.group(1).equals(owner)
                        ? " If its sink is gone, --option owner=%s takes it over."
                            .formatted(other.group(1))
                        : ""));
      }
    }
  }

  private IndexIdentities planned() throws IOException {
    if (planned == null) {
      planned = IndexIdentities.read(cluster, pattern());
    }
    return planned;
  }

  private String pattern() {
    return "%s*.%s*".formatted(prefix, owner);
  }

  private List<Index> ownIndexes(JsonNode all) {
    return all.propertyStream().flatMap(it -> ifOwn(it).stream()).toList();
  }

  /** The checkpoint's index may have been restored alone. */
  private String identityOf(SinkTable table, IndexIdentities found) {
    return found.of(indexOf(table))
        + " "
        + found.of(checkpoint.index())
        + (BulkWriter.hadOtherIds(table) ? " plain ids" : "");
  }

  /** A user's copy, such as "restored_" and our name, lacks the writers' alias of its own name. */
  private Optional<Index> ifOwn(Map.Entry<String, JsonNode> index) {
    Matcher name = ownName.matcher(index.getKey());
    JsonNode aliases = index.getValue().path("aliases");
    return name.matches()
            && (aliases.has(name.group() + WRITERS) || aliases.has(name.group() + OLD_WRITERS))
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
