package dev.deltaforge.connect.source;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.protocol.Resume;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/** The store, as a {@link Source} sees it during one read. */
public interface Intake {
  /** Returns the input that gets the records. */
  Input<?> input();

  /** Returns where the last accepted batch ended, which at the start is an empty map. */
  Map<String, String> position();

  /**
   * Returns what the accepted batches last {@linkplain SourceBatch#marking marked} a key with. Ask
   * in the order of the keys if there are many.
   */
  Optional<String> mark(String key);

  /**
   * Returns the operator's choice for what has changed since it was taken: {@code REPLAY_CHANGED},
   * {@code SKIP_CHANGED} or {@code NONE}. A source never hears of a rollback: it only finds an
   * earlier position.
   */
  Resume choice();

  /** Returns whether the position is empty because the operator has asked for a reload. */
  boolean reloads();

  /** Returns once the batch and its position are durable. Let any failure of this pass. */
  void accept(SourceBatch batch) throws IOException;

  /**
   * Returns the failure to throw if the position leads nowhere, for a reason such as "the topic is
   * gone".
   */
  RuntimeException lost(String reason);
}
