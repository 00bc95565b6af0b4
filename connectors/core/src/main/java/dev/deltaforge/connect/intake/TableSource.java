package dev.deltaforge.connect.intake;

import static dev.deltaforge.errors.Usage.require;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.Service;
import dev.deltaforge.client.Status;
import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.connect.source.Intake;
import dev.deltaforge.connect.source.Source;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.connect.source.SourceProvider;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConsumerStatus;
import dev.deltaforge.protocol.TableSchema;
import dev.deltaforge.protocol.TableSchema.Field;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.read.TableSchemas;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Follows a table of another store. Each batch is the table's change by key from the position's
 * version to the newest, so the input always equals the table of one upstream version.
 *
 * @param own the store that gets the records
 * @param consumer the name under which the upstream store keeps the changes
 */
record TableSource(Store own, Service upstream, String table, String consumer) implements Source {
  static final String PREFIX = "deltaforge:";

  private static final String TABLE = "table";
  private static final String VERSION = "version";
  private static final String VERSION_ID = "version_id";

  /** The schema version of the input, whose fields all rows have. It is 0 if it is not saved. */
  private static final String SCHEMA = "schema";

  /** By a key's type, the other types that keep its values apart. */
  private static final Map<String, Set<String>> EXACT_READINGS =
      Map.of(
          "int", Set.of("long", "decimal", "double", "string"),
          "long", Set.of("int", "decimal", "string"),
          "float", Set.of("double"),
          "string", Set.of("enum"),
          "enum", Set.of("string"),
          "date", Set.of("string"),
          "instant", Set.of("string"),
          "uuid", Set.of("string"),
          "bytes", Set.of("string"));

  /**
   * Serves {@code deltaforge:TARGET#TABLE}. The source's password is the token for a target's
   * servers.
   */
  record Provider(Store own, Function<String, Service> stores) implements SourceProvider {
    private static final Pattern URL =
        Pattern.compile("deltaforge:((?:/|(?:https?|hdfs|s3)://).+)#([^#]+)");
    private static final Duration RETRY = Duration.ofSeconds(10);

    @Override
    public String prefix() {
      return PREFIX;
    }

    @Override
    public void check(ConnectorSpec spec) {
      var unused = serversOf(parse(spec).group(1));
    }

    @Override
    public Source open(ConnectorConfig config) {
      Matcher url = parse(config.spec());
      List<URI> servers = serversOf(url.group(1));
      return new TableSource(
          own,
          servers.isEmpty()
              ? stores.apply(url.group(1))
              : new Client(servers, config.password(), RETRY),
          url.group(2),
          consumerOf(config.spec().name()));
    }

    /** A copy must not move its original's consumer, whose name is older than identities. */
    private String consumerOf(String source) {
      String reader = own.identity().isOfCopy() ? own.identity().text() : own.id();
      return "%.31s-%.8s"
          .formatted(
              source, UUID.nameUUIDFromBytes((reader + source).getBytes(StandardCharsets.UTF_8)));
    }

    private static Matcher parse(ConnectorSpec spec) {
      Matcher url = URL.matcher(spec.url());
      require(
          url.matches(),
          "Write deltaforge:TARGET#TABLE, where TARGET is a store's absolute path or URL, or its servers' URLs.");
      return url;
    }

    private static List<URI> serversOf(String target) {
      return target.startsWith("http") ? Client.urlsIn(target) : List.of();
    }
  }

  @Override
  public void read(Intake intake) throws IOException {
    Status head = upstream.status();
    long from = Long.parseLong(intake.position().getOrDefault(VERSION, "0"));
    String fromId = intake.position().get(VERSION_ID);
    if (!table.equals(intake.position().getOrDefault(TABLE, table))) {
      throw intake.mismatch(
          "it has followed the table '%s'".formatted(intake.position().get(TABLE)));
    }
    int schema = intake.schemaVersion();
    boolean lacksFields =
        from != 0
            && intake.hasGainedFieldsSince(
                Integer.parseInt(intake.position().getOrDefault(SCHEMA, "0")));
    if (lacksFields) {
      intake.checkMayRetake("its input has a new field");
    }
    require(
        !intake.reloads() || head.version() > 0,
        "The upstream store has no version to reload, so nothing has changed.");
    Optional<ConsumerStatus> kept =
        head.consumers().stream()
            .filter(it -> it.name().equals(consumer) && !it.expired())
            .findAny();
    try {
      if (from != 0 && kept.filter(it -> fromId.equals(it.versionId())).isEmpty()) {
        upstream.saveConsumer(consumer, from, fromId, null);
      }
      if (head.version() > from || (lacksFields && head.version() == from)) {
        checkFits(head, intake.input());
        if (from == 0) {
          intake.checkMayBegin();
        }
        if (from == 0 && kept.isEmpty()) {
          // So that the version stays while it is loaded.
          upstream.saveConsumer(consumer, head.version(), head.versionId(), null);
        }
        Map<String, String> position =
            Map.of(
                TABLE,
                table,
                VERSION,
                Long.toString(head.version()),
                VERSION_ID,
                head.versionId(),
                SCHEMA,
                Integer.toString(schema));
        SourceBatch batch =
            SourceBatch.ofLines(
                position,
                out -> {
                  var lines = new UpsertLines(out, intake.input().deleteMarker());
                  if (head.version() > from) {
                    copy(from, fromId, head, lines);
                  }
                  if (lacksFields) {
                    copy(0, null, head, lines);
                  }
                });
        intake.accept(intake.reloads() ? batch.asSnapshot() : batch);
        intake.endRewind();
        upstream.saveConsumer(consumer, head.version(), head.versionId(), null);
      }
    } catch (DeltaForgeException e) {
      throw e.code() == ErrorCode.EXPIRED && from != 0
          ? intake.mismatch(
              "the upstream store has cleaned up version %d, or has another history"
                  .formatted(from))
          : e;
    }
  }

  @Override
  public void close() {
    upstream.close();
  }

  private void copy(long from, String fromId, Status head, OutputStream out) throws IOException {
    if (!upstream
        .upserts(table, List.of(), from, fromId, head.version(), out)
        .equals(head.versionId())) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "The upstream store was replaced while it was read. Nothing was taken.");
    }
  }

  /** Refuses what would make the input differ from the table without a bad record to show it. */
  private void checkFits(Status head, Input<?> input) {
    require(!own.kept().has(head.version(), head.versionId()), "A store cannot be its own source.");
    TableSchema schema = upstream.schema(table, head.version());
    List<String> key = input.keyShape().names();
    require(
        lowerCase(key).equals(lowerCase(schema.key())),
        "The table '%s' has the key %s, but the input '%s' has %s. Give the input the table's key."
            .formatted(table, schema.key(), input.name(), key));
    for (Field field : TableSchemas.fieldsOf(input.keyShape())) {
      Field column = among(schema.fields(), field).orElseThrow();
      require(
          comparesAlike(column, field),
          "The key '%s' has the type %s in the table '%s', and another in the input '%s', where two keys could become one. Give the input's key the table's type."
              .formatted(field.name(), column.type(), table, input.name()));
    }
    require(
        schema.fields().stream().noneMatch(it -> it.name().equalsIgnoreCase(input.deleteMarker())),
        "The table '%s' has a field '%s', which the input '%s' takes for a delete. Give the input another delete marker."
            .formatted(table, input.deleteMarker(), input.name()));
    require(
        input.orderField().isEmpty(),
        "The input '%s' is ordered by a field, so it would ignore some of the table's changes. Leave out its orderedBy."
            .formatted(input.name()));
  }

  /**
   * Returns whether values that differ in a column also differ in a field, unless it refuses them.
   */
  private static boolean comparesAlike(Field column, Field field) {
    if (!column.type().equals(field.type())) {
      return EXACT_READINGS.getOrDefault(column.type(), Set.of()).contains(field.type());
    }
    return column.fields() == null
        || column.fields().stream()
            .allMatch(
                part ->
                    among(field.fields(), part).filter(it -> comparesAlike(part, it)).isPresent());
  }

  /** A name in another letter case counts only if none is the same. */
  private static Optional<Field> among(List<Field> fields, Field named) {
    return fields.stream()
        .filter(it -> it.name().equalsIgnoreCase(named.name()))
        .max(Comparator.comparing(it -> it.name().equals(named.name())));
  }

  private static Set<String> lowerCase(List<String> names) {
    return names.stream().map(it -> it.toLowerCase(Locale.ROOT)).collect(Collectors.toSet());
  }
}
