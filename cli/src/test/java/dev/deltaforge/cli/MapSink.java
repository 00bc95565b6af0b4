package dev.deltaforge.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.SinkProvider;
import dev.deltaforge.connect.sink.SinkRow;
import dev.deltaforge.connect.sink.SinkTable;
import dev.deltaforge.connect.sink.Step;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A sink in this process, which shows each row at once. A row's key is its first field. */
public final class MapSink implements SinkProvider {
  static final String PREFIX = "map:";

  private static final Map<String, Target> TARGETS = new ConcurrentHashMap<>();

  static Set<JsonNode> rows(String url, String table) {
    return Set.copyOf(TARGETS.get(url).tables.get(table).values());
  }

  @Override
  public String prefix() {
    return PREFIX;
  }

  @Override
  public Sink open(ConnectorConfig config, String owner) {
    return TARGETS.computeIfAbsent(config.spec().url(), url -> new Target());
  }

  private static final class Target implements Sink {
    private final Map<String, Map<Object, JsonNode>> tables = new ConcurrentHashMap<>();
    private String checkpoint;

    @Override
    public synchronized Optional<String> checkpoint() {
      return Optional.ofNullable(checkpoint);
    }

    @Override
    public boolean isAtomic() {
      return false;
    }

    @Override
    public void begin(Step step) {
      replace(step, step.before(), step.begun());
      step.tables().stream()
          .filter(step::loads)
          .forEach(table -> tables.put(table.name(), new ConcurrentHashMap<>()));
    }

    @Override
    public Writer writer(Step step, SinkTable table) {
      Map<Object, JsonNode> rows = tables.get(table.name());
      return new Writer() {
        @Override
        public void upsert(SinkRow row) throws IOException {
          rows.put(row.get(0), Cli.parse(new String(row.json(), UTF_8)));
        }

        @Override
        public void delete(SinkRow row) {
          rows.remove(row.get(0));
        }

        @Override
        public String finish() {
          return "";
        }
      };
    }

    @Override
    public void commit(Step step, List<Receipt> receipts) {
      replace(step, step.begun(), step.after());
    }

    @Override
    public void close() {}

    private synchronized void replace(Step step, String expected, String next) {
      if (!Objects.equals(checkpoint, expected)) {
        throw step.overtaken();
      }
      checkpoint = next;
    }
  }
}
