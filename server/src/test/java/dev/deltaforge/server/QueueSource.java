package dev.deltaforge.server;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.connect.source.Source;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.connect.source.SourceProvider;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;

/** A user's own source: a list of texts of one document, whose position is an offset. */
public final class QueueSource implements SourceProvider {
  static final List<String> TEXTS = new CopyOnWriteArrayList<>();

  /** Runs once, between a read of the queue and its batch's commit. */
  static final AtomicReference<Runnable> NEXT_BATCH = new AtomicReference<>(() -> {});

  @Override
  public String prefix() {
    return "list:";
  }

  @Override
  public Source open(ConnectorConfig config) {
    return intake -> {
      for (int i = Integer.parseInt(intake.position().getOrDefault("offset", "0"));
          i < TEXTS.size();
          i++) {
        byte[] line = Rig.document("only", TEXTS.get(i));
        NEXT_BATCH.getAndSet(() -> {}).run();
        intake.accept(
            SourceBatch.ofLines(Map.of("offset", Integer.toString(i + 1)), out -> out.write(line)));
      }
    };
  }
}
