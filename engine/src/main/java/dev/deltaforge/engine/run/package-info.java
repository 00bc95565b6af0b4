/**
 * A run: a pure function from a version and pending batches to new files, which are audited before
 * anyone may name them. {@link dev.deltaforge.engine.run.Run} has the protocol.
 */
package dev.deltaforge.engine.run;
