/**
 * Predicts what a run will cost, as an incremental and as a full one. {@code MapWork} measures a
 * change, and {@code CostModel} prices it from the timings of earlier runs. Costs are counted in
 * the bytes of input that could be mapped in the same time, so that they hold on any machine.
 *
 * <p>For a large change, about 500 changed records are mapped to see how much cancels. A new store
 * guesses that rewriting 25% of the records costs as much as a full run. Runs of over 2
 * core-seconds refine that guess, and a change of the job resets it. A run that fans out starts
 * again, unless its work lies in a few keys or it has saved a costly map's answer
 * (journal/fan-out.md).
 */
package dev.deltaforge.engine.cost;
