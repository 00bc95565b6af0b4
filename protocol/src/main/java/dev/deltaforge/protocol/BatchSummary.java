package dev.deltaforge.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;

/**
 * An accepted batch, as users are shown it. What is unknown, or does not apply, is null.
 *
 * @param inputVersion its place in the log, from 1
 * @param kind what kind of batch it is, in lower case, such as {@code snapshot}
 * @param input null for a rollback, which covers all inputs
 * @param toVersion the version that a rollback returns to
 * @param version the version that published it, while that is kept
 * @param received known, as are its {@code lines}, until clean-up shortens the log
 * @param files those from which a source made it, while it is pending or its version is kept
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record BatchSummary(
    long inputVersion,
    String id,
    String kind,
    String input,
    Long toVersion,
    boolean pending,
    Long version,
    Instant received,
    Long lines,
    FileNames files) {}
