package dev.deltaforge.engine.ingest;

import dev.deltaforge.store.model.Part;
import java.util.List;

/**
 * Checked and durable lines that wait to be accepted, by any process. It names files of the store,
 * so it must not be taken from a client on trust.
 *
 * @param format how the input's records were encoded
 */
public record Staged(String input, String format, List<Part> parts, Content content) {}
