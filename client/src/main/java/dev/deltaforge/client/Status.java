package dev.deltaforge.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.ConsumerStatus;
import dev.deltaforge.protocol.Hold;
import java.util.List;

/**
 * Where a store stands.
 *
 * @param accepted the batches after {@code inputVersion}, up to this one, are pending
 * @param lastFailure why the last run failed; null if it did not
 * @param deployment the newest deployment while it is building, or if it failed; otherwise null
 * @param sample how long the sampled check takes to reach every record; null until it has begun
 * @param noise what the newest version says about ignored noise, or null
 * @param holds the run and the cutover that the job's checks hold, if any
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Status(
    long version,
    String versionId,
    long inputVersion,
    long accepted,
    JsonNode lastFailure,
    JsonNode deployment,
    JsonNode sample,
    JsonNode noise,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ConnectorStatus> connectors,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ConsumerStatus> consumers,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Hold> holds) {

  public Status {
    connectors = connectors == null ? List.of() : connectors;
    consumers = consumers == null ? List.of() : consumers;
    holds = holds == null ? List.of() : holds;
  }

  public Status withFailure(JsonNode failure) {
    return new Status(
        version,
        versionId,
        inputVersion,
        accepted,
        failure,
        deployment,
        sample,
        noise,
        connectors,
        consumers,
        holds);
  }
}
