/**
 * Accepts the batches that quarantine records and release them, on an operator's request or for a
 * run that failed, and reads the quarantined records. {@code Quarantines} serves the operator, and
 * {@code AutoQuarantine} the run. The rules by which a run applies those batches are in {@link
 * dev.deltaforge.engine.operator.input.KeyHistory}.
 *
 * <p>A quarantine names one revision of a record by its fingerprint, so it never removes a record
 * that was corrected meanwhile. An automatic quarantine counts only if its run publishes. While
 * that run checks the latest batches, uploads pause, so that a stream of poison records cannot
 * outrun it. If the run dies, they go on after 15 s.
 */
package dev.deltaforge.lifecycle.quarantine;
