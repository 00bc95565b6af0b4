package dev.deltaforge.formats.ingest;

import dev.deltaforge.errors.DeltaForgeException;
import java.util.List;

/** The ways on after a batch's revisits were refused. A source has others than a producer. */
public final class RevisitAdvice {
  static final String FOR_A_PRODUCER =
      """
      If an earlier archive has those pages, send that first, and then this batch under a new \
      id. Otherwise submit it again with --skip-revisits, which accepts the rest and lists the \
      URLs, and fetch those again in full.""";

  private static final int MOST_FILES = 5;

  private RevisitAdvice() {}

  /** Returns such a refusal as a source of these files reports it, and any other as it is. */
  public static DeltaForgeException forASource(DeltaForgeException refusal, List<String> files) {
    if (!refusal.getMessage().contains(FOR_A_PRODUCER)) {
      return refusal;
    }
    String advice =
        """
        They are in %s%s. If an earlier archive has those pages, submit that. Otherwise remove the \
        source, add it with --option skip_revisits=true, and fetch the URLs that it then lists \
        again in full."""
            .formatted(
                String.join(", ", files.stream().limit(MOST_FILES).toList()),
                files.size() > MOST_FILES ? " or later files" : "");
    return refusal.reworded(refusal.getMessage().replace(FOR_A_PRODUCER, advice));
  }
}
