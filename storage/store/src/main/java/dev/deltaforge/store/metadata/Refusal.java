package dev.deltaforge.store.metadata;

import dev.deltaforge.errors.ErrorCode;
import java.time.Instant;
import java.util.Set;

/**
 * What a store remembers of a refused request, for ever. The message is left out, because a message
 * may quote records.
 *
 * @param id the batch's id, which other requests may still use
 * @param keys the request's {@linkplain RequestKeys#own keys}
 */
public record Refusal(String id, Set<String> keys, ErrorCode code, Instant time)
    implements GroupCommitter.Proposal {}
