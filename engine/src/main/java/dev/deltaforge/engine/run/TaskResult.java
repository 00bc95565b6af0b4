package dev.deltaforge.engine.run;

import dev.deltaforge.engine.exchange.Sent;
import dev.deltaforge.engine.operator.Findings;
import dev.deltaforge.store.sorted.Digest;
import dev.deltaforge.store.sorted.Segment;
import java.io.Serializable;
import java.util.List;
import java.util.Map;

/** What one attempt received, wrote and sent. Its files count only together with its digests. */
record TaskResult(
    int stage,
    int lane,
    List<OfStep> steps,
    Map<Integer, Sent> sent,
    long bytesRead,
    long cpuNanos,
    long wallNanos)
    implements Serializable {

  record OfStep(
      int channel,
      Digest received,
      long rowsIn,
      Map<String, List<Segment>> written,
      Findings findings,
      long cpuNanos)
      implements Serializable {}
}
