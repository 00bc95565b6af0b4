package dev.deltaforge.server;

import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.server.http.ListenAddress;
import dev.deltaforge.server.schedule.Schedule;
import dev.deltaforge.store.RetentionOptions;
import java.util.Optional;

/**
 * What an operator decides about a server.
 *
 * @param retention which versions clean-up leaves, besides pinned ones. The store remembers it
 * @param exportRoot the folder under which requests may have the cluster write exports
 * @param poison what runs do about a record on which the job's maps fail
 */
public record ServerSettings(
    ListenAddress address,
    Schedule schedule,
    RetentionOptions retention,
    Optional<String> exportRoot,
    PoisonPolicy poison) {}
