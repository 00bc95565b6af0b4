package dev.deltaforge.store.read;

import java.util.Optional;

/**
 * Some rows of one version.
 *
 * @param rows how many it holds
 * @param next where to go on, if there are more
 * @param json {@code {"version", "input_version", "rows": […], "next"}} in UTF-8
 */
@SuppressWarnings("ArrayRecordComponent") // Pages are sent, never compared.
public record Page(long version, long inputVersion, int rows, Optional<String> next, byte[] json) {}
