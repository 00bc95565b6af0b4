/**
 * A store is a directory: immutable files, and logs that name them. {@link
 * dev.deltaforge.store.Store} is the way in, and {@code docs/internals/store.md} gives the main
 * ideas. {@code docs/internals/format.md} lists what is stored.
 *
 * <p>The layers, each built on those before it:
 *
 * <ul>
 *   <li>{@code io}, the directory, and {@code blob}, the files of large records, which lie beside
 *       the segments of the module {@code zset};
 *   <li>{@code model}, the values that the logs record;
 *   <li>{@code log}, agreement on numbered entries, and {@code metadata}, what the entries mean;
 *   <li>{@code clean}, which finds the files that nothing needs;
 *   <li>this package: uploads, drafts of versions, pins and backups;
 *   <li>{@code read}, with {@code text} and {@code cache}: tables for readers.
 * </ul>
 */
package dev.deltaforge.store;
