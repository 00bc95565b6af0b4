/**
 * All that a job's author imports. A {@link dev.deltaforge.api.Job} describes an ordinary batch
 * pipeline over records, and the engine keeps its output tables exact while the input changes.
 *
 * <p>Every function in a job must be deterministic and safe to call from many threads: the engine
 * calls it again on an old record to learn what to take back.
 */
package dev.deltaforge.api;
