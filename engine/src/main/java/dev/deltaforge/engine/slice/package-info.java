/** Cuts work that is too large for one run into slices, each of which outlasts a crash. */
package dev.deltaforge.engine.slice;
