package dev.deltaforge.formats.ingest;

import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.api.input.CaseSensitive;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.input.ReplacesSurrogates;
import dev.deltaforge.engine.schema.Schemas;
import java.util.Optional;

/**
 * An input as it was last deployed, which is enough to read its batches without its job.
 *
 * @param format that of its records
 */
public record FormerInput(
    String format,
    String deleteMarker,
    Optional<String> orderField,
    boolean isCaseSensitive,
    boolean replacesSurrogates) {
  private record Unknown() {}

  @CaseSensitive
  private record UnknownAndCaseSensitive() {}

  @ReplacesSurrogates
  private record UnknownAndReplacing() {}

  @CaseSensitive
  @ReplacesSurrogates
  private record UnknownAndBoth() {}

  /** Returns an input that is good for parsing, and has neither the job's class nor its checks. */
  public Input<?> standIn(String name) {
    InputLayout layout = Schemas.UNCHANGED.layoutOf(name, format);
    Class<? extends Record> type =
        replacesSurrogates
            ? (isCaseSensitive ? UnknownAndBoth.class : UnknownAndReplacing.class)
            : (isCaseSensitive ? UnknownAndCaseSensitive.class : Unknown.class);
    return new Input<>(
        name,
        type,
        layout.shape(),
        layout.keyFields(),
        deleteMarker,
        orderField,
        Optional.empty(),
        Optional.empty());
  }
}
