/** Parses sources into parts, on many threads, and reads the parts' bodies back for a run. */
package dev.deltaforge.engine.ingest.part;
