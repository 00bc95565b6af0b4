/**
 * The interface that a source implements. Start at {@link dev.deltaforge.connect.source.Source}.
 */
package dev.deltaforge.connect.source;
