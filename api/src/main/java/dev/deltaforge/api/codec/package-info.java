/**
 * Values as bytes. Every encoding is canonical (equal values have equal bytes), order-preserving
 * (bytes compared unsigned sort as the values do) and prefix-free (it shows where it ends). So the
 * engine sorts, groups, cancels and merges rows without decoding them.
 */
package dev.deltaforge.api.codec;
