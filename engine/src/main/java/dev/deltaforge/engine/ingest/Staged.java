package dev.deltaforge.engine.ingest;

/**
 * Checked and durable lines that wait to be accepted, by any process. It names files of the store,
 * so it must not be taken from a client on trust.
 *
 * @param format how the input's records were encoded
 */
public record Staged(String input, String format, Parsed lines) {}
