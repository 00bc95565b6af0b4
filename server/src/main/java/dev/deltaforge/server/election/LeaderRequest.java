package dev.deltaforge.server.election;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.SyncRequest;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;

/**
 * Work that needs the cluster, and so the leader. A second leader may execute it again, so each is
 * harmless to repeat, or has an id that the store keeps, or names the state that it applies to. The
 * simple names and the components of these records travel between servers.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @Type(LeaderRequest.Run.class),
  @Type(LeaderRequest.Repair.class),
  @Type(LeaderRequest.TakeOver.class),
  @Type(LeaderRequest.Explain.class),
  @Type(LeaderRequest.ListWorkers.class),
  @Type(LeaderRequest.Verify.class),
  @Type(LeaderRequest.Sync.class),
  @Type(LeaderRequest.Cancel.class),
  @Type(LeaderRequest.LastBegun.class),
  @Type(LeaderRequest.Export.class),
  @Type(LeaderRequest.ExportInputs.class)
})
public sealed interface LeaderRequest {
  record Run(Mode mode) implements LeaderRequest {}

  /**
   * A full run, unless the latest version no longer names the damaged file, or the file returns.
   */
  record Repair(String file, boolean mayReturn) implements LeaderRequest {}

  record TakeOver(JointBatch batch, String call) implements LeaderRequest {}

  record Explain() implements LeaderRequest {}

  record ListWorkers() implements LeaderRequest {}

  record Verify(long version) implements LeaderRequest {}

  /** Catches a connector up. A choice names the revision that its sender has seen. */
  record Sync(ConnectorSpec.Kind kind, String name, SyncRequest request, long seen)
      implements LeaderRequest {}

  /** Stops the run and the verifications under way, but none that began after {@code upTo}. */
  record Cancel(Long upTo) implements LeaderRequest {}

  /** Asks what a {@link Cancel} is to name. */
  record LastBegun() implements LeaderRequest {}

  record Export(long version, List<String> tables, Format format, String folder)
      implements LeaderRequest {}

  record ExportInputs(long version, List<String> inputs, String folder) implements LeaderRequest {}

  /** Waits for a leader in this process. Returns the result, or nothing if its term ended first. */
  default Optional<JsonNode> awaitResultFrom(Leader leader) {
    try {
      return Optional.of(leader.handle(this).join());
    } catch (CancellationException termEnded) {
      return Optional.empty();
    } catch (CompletionException e) {
      throw e.getCause() instanceof DeltaForgeException cause ? cause : e;
    }
  }

  /** Returns the failure of a request whose server stopped before it had the result. */
  static DeltaForgeException serverStopping() {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "This server is stopping, and may not have done what was asked. Accepted batches are safe. Ask again.");
  }
}
