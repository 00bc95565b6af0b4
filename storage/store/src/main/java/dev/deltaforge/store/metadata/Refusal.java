package dev.deltaforge.store.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import java.time.Instant;
import java.util.Set;

/**
 * What a store remembers of a refused request, for ever. The message is left out, because a message
 * may quote records.
 *
 * @param id the batch's id, which other requests may still use
 * @param keys the request's {@linkplain RequestKeys#own keys}
 * @param salvaged null, unless a store that this one replaces has accepted the id. The only key is
 *     then the id of the batch that follows the salvaged records, and once that is accepted, this
 *     is the id's receipt
 */
public record Refusal(
    String id,
    Set<String> keys,
    ErrorCode code,
    Instant time,
    @JsonInclude(JsonInclude.Include.NON_NULL) Receipt salvaged)
    implements GroupCommitter.Proposal {}
