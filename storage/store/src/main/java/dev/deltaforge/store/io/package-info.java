/**
 * What a store asks of the place that holds it, and how a local disk provides it.
 *
 * <p>Tasks need only {@link dev.deltaforge.zset.io.FileIO}: immutable files. A store needs an
 * {@link dev.deltaforge.store.io.ObjectStore}, whose one source of agreement is create-if-absent.
 * Folders and an inbox are optional abilities of a {@link dev.deltaforge.store.io.Storage}.
 */
package dev.deltaforge.store.io;
