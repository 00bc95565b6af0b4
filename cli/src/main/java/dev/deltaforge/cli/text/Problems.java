package dev.deltaforge.cli.text;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.client.Status;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.ConsumerStatus;
import dev.deltaforge.protocol.Hold;
import java.util.ArrayList;
import java.util.List;

/** Finds what in a status needs an operator. Work that is merely pending or under way does not. */
public final class Problems {
  private Problems() {}

  /** Returns a phrase for each. */
  public static List<String> in(Status status) {
    List<String> problems = new ArrayList<>();
    if (isFailure(status.lastFailure())) {
      problems.add("the last run failed");
    }
    for (Hold hold : status.holds()) {
      if (!hold.approved()) {
        problems.add(
            (hold.deployment() == null ? "a run" : "deployment " + hold.deployment()) + " is held");
      }
    }
    if (status.deployment() != null && isFailure(status.deployment().get("failure"))) {
      problems.add("the build of deployment " + status.deployment().path("number") + " failed");
    }
    for (ConnectorStatus it : status.connectors()) {
      boolean isPaused = it.paused() || (it.source() != null && it.source().rolledBack());
      if (isPaused || it.failure() != null) {
        problems.add(
            "the %s '%s' is %s"
                .formatted(it.spec().kind(), it.spec().name(), isPaused ? "paused" : "failing"));
      }
    }
    status.consumers().stream()
        .filter(ConsumerStatus::expired)
        .forEach(it -> problems.add("the consumer '" + it.name() + "' must load all rows again"));
    return problems;
  }

  /** A hold is listed apart, and an operator has asked for a cancellation. */
  private static boolean isFailure(JsonNode failure) {
    return failure != null
        && failure.isObject()
        && !List.of(ErrorCode.CHECK_FAILED.name(), ErrorCode.CANCELLED.name())
            .contains(failure.path("code").asText());
  }
}
