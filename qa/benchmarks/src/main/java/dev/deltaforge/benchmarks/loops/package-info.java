/** Measures what a change costs a loop, against running the loop anew. */
package dev.deltaforge.benchmarks.loops;
