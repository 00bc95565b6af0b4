/**
 * The one form of saved data: sets of weighted rows, kept as immutable sorted segments.
 *
 * <p>A <em>row</em> is bytes that begin with its two-byte partition; its weight says how often it
 * occurs, and is negative where it is taken back. A <em>set</em> is the sum of its segments. So
 * segments have no order, any of them may be merged, a retraction vanishes only together with its
 * match, and a set's {@link dev.deltaforge.store.sorted.Digest} is the sum of theirs.
 *
 * <pre>
 * file    = "DFSEG" 0x00 0x00 0x01, then the chunks and roots of any number of segments
 * chunk   = blocks of rows, then an index block of them
 * root    = an index block of one segment's chunks
 * block   = payload, its compression (1 byte), its raw size (4), CRC32C xor the segment's id (4)
 * rows    = for each: bytes shared with the last, count of others, the others, zigzag weight
 * index   = count, then for each: size of its separator, separator, offset, size
 * </pre>
 *
 * Numbers inside a payload are varints.
 */
package dev.deltaforge.store.sorted;
