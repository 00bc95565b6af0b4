/**
 * Finds the lines of an upload whose records the store has already, so that their bodies need not
 * be written.
 *
 * <p>Every answer is about one published version, the <em>basis</em>, which never changes. So no
 * cache here can go stale, and "no" is always a safe answer. Start at {@link
 * dev.deltaforge.formats.marker.Marking}.
 *
 * <p>Only records of 256 bytes or more become markers. Each ingest process holds the fingerprints
 * of a range of partitions, and is asked in one encrypted UDP datagram if an upload has 16 KiB of
 * records for it. So large pages get markers on any cluster, and pages of 2 KB on up to about 128
 * workers.
 */
package dev.deltaforge.formats.marker;
