/**
 * A store is a directory: immutable files, and logs that name them. {@link
 * dev.deltaforge.store.Store} is the way in.
 *
 * <p>The layers, each on those before it: {@code error}; {@code io}, the directory; {@code sorted},
 * the files; {@code model}; {@code log}, agreement on numbered entries; {@code ledger}, what the
 * entries mean; {@code clean}; this package; and {@code read}.
 */
package dev.deltaforge.store;
