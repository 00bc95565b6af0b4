package dev.deltaforge.server;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.connect.source.Source;
import dev.deltaforge.connect.source.SourceBatch;
import dev.deltaforge.connect.source.SourceProvider;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;

/** A user's own source: a list of texts of one document, whose position is an offset. */
public final class QueueSource implements SourceProvider {
  static final List<String> TEXTS = new CopyOnWriteArrayList<>();

  /** Runs once, between a read of the queue and its batch's commit. */
  static final AtomicReference<Runnable> NEXT_BATCH = new AtomicReference<>(() -> {});

  /** The temporary files in which a batch's lines could be found by name. */
  static final List<Path> NAMED_COPIES = new CopyOnWriteArrayList<>();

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
            SourceBatch.ofLines(
                Map.of("offset", Integer.toString(i + 1)), out -> write(line, out)));
      }
    };
  }

  private static void write(byte[] line, OutputStream out) throws IOException {
    out.write(line);
    // Other tests' processes share the temporary folder, so only this one's open files count.
    for (File descriptor :
        Objects.requireNonNullElse(new File("/proc/self/fd").listFiles(), new File[0])) {
      try {
        Path file = descriptor.toPath().toRealPath();
        out.flush();
        if (file.toString().contains("deltaforge-source-")
            && Arrays.equals(Files.readAllBytes(file), line)) {
          NAMED_COPIES.add(file);
        }
      } catch (IOException hasNoName) {
        // That is as it should be.
      }
    }
  }
}
