/** What a small run pays for the size of the state that it commits. */
package dev.deltaforge.benchmarks.commit;
