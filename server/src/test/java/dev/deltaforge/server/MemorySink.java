package dev.deltaforge.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.SinkProvider;
import dev.deltaforge.connect.sink.SinkRow;
import dev.deltaforge.connect.sink.SinkTable;
import dev.deltaforge.connect.sink.Step;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** A user's own sink. It keeps each row's JSON by its first field, and shows a step only whole. */
public final class MemorySink implements SinkProvider {
  static final Map<String, Target> TARGETS = new ConcurrentHashMap<>();

  @Override
  public String prefix() {
    return "memory:";
  }

  @Override
  public Sink open(ConnectorConfig config, String owner) {
    return TARGETS.get(config.spec().url());
  }

  static final class Target implements Sink {
    final String url = "memory:" + UUID.randomUUID();
    final Map<String, Map<Object, String>> tables = new ConcurrentHashMap<>();
    final AtomicInteger loads = new AtomicInteger();
    final AtomicLong changes = new AtomicLong();
    volatile Runnable onWrite = () -> {};
    private final Map<String, Map<Object, String>> staged = new ConcurrentHashMap<>();
    private String checkpoint;

    Target() {
      TARGETS.put(url, this);
    }

    @Override
    public synchronized Optional<String> checkpoint() {
      return Optional.ofNullable(checkpoint);
    }

    @Override
    public boolean isAtomic() {
      return true;
    }

    @Override
    public synchronized void begin(Step step) {
      replace(step, step.before(), step.begun());
    }

    @Override
    public Writer writer(Step step, SinkTable table) {
      onWrite.run();
      Map<Object, String> rows = new HashMap<>();
      return new Writer() {
        @Override
        public void upsert(SinkRow row) throws IOException {
          rows.put(row.get(0), new String(row.json(), UTF_8));
        }

        @Override
        public void delete(SinkRow row) {
          rows.put(row.get(0), null);
        }

        @Override
        public String finish() {
          String note = UUID.randomUUID().toString();
          staged.put(note, rows);
          return note;
        }
      };
    }

    @Override
    public synchronized void commit(Step step, List<Receipt> receipts) {
      replace(step, step.begun(), step.after());
      for (SinkTable table : step.tables()) {
        if (step.loads(table)) {
          tables.put(table.name(), new ConcurrentHashMap<>());
          loads.incrementAndGet();
        }
      }
      for (Receipt receipt : receipts) {
        changes.addAndGet(receipt.changes());
        staged
            .get(receipt.note())
            .forEach((key, row) -> tables.get(receipt.table()).compute(key, (same, old) -> row));
      }
    }

    @Override
    public void close() {}

    private void replace(Step step, String expected, String next) {
      if (!Objects.equals(checkpoint, expected)) {
        throw step.overtaken();
      }
      checkpoint = next;
    }
  }
}
