package dev.deltaforge.formats.export;

/**
 * What an export's folders are taken from.
 *
 * @param versionId tells the version from others of its number, as in a store that was built anew
 * @param kind {@code table} or {@code input}, since one of each may share a name
 */
public record ExportOrigin(long version, String versionId, String kind) {}
