/**
 * Accepts batches that omit the records which the store already has. Each omission is a claim that
 * a key has a certain fingerprint at the batch's place in the log. If all claims are true, the
 * omitted lines would change nothing, and so the log need not hold them.
 */
package dev.deltaforge.engine.ingest.omit;
