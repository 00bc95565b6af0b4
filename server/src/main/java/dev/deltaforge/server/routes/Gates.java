package dev.deltaforge.server.routes;

import dev.deltaforge.server.http.Gate;
import java.time.Duration;
import java.util.List;

/**
 * How much a server takes on, by kind of request.
 *
 * @param waits requests that only sleep until a run ends or a version appears
 * @param errands explanations, verifications, exports and clean-ups
 * @param checks requests that need no storage, and must be answered however busy the rest is
 */
public record Gates(Gate uploads, Gate reads, Gate streams, Gate waits, Gate errands, Gate checks) {
  public static Gates forCores(int cores) {
    return new Gates(
        new Gate("uploads", 2048, 2048, Duration.ZERO),
        new Gate("reads", 16 * cores + 32, 2048, Duration.ofSeconds(3)),
        new Gate("streams", 4 * cores, 256, Duration.ofSeconds(30)),
        new Gate("waits", 2048, 2048, Duration.ZERO),
        new Gate("errands", 8, 256, Duration.ofSeconds(30)),
        new Gate("checks", 256, 256, Duration.ZERO));
  }

  public List<Gate> all() {
    return List.of(uploads, reads, streams, waits, errands, checks);
  }
}
