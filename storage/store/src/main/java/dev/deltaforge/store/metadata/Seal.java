package dev.deltaforge.store.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.store.model.StoreIdentity;

/**
 * Ends a batch log, since a restored store takes over.
 *
 * @param store the sealed store. Its backups have the same entry, and are not sealed
 * @param location where the restored store is
 * @param successor the restored store's identity; null until that store has all the batches
 */
public record Seal(
    StoreIdentity store,
    String location,
    @JsonInclude(JsonInclude.Include.NON_NULL) StoreIdentity successor) {}
