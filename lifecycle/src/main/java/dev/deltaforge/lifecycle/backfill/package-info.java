/**
 * Decides which steps of a changed job keep their saved state, and backfills the others.
 *
 * <p>A run that builds state saves a {@link dev.deltaforge.lifecycle.backfill.StepSignature} of
 * each step with it. A later job keeps a step only if its module is unchanged, it has the same
 * signature and all that feed it are kept too. Anything that cannot be shown to be the same counts
 * as changed.
 *
 * <p>{@code ModuleChanges} compares the modules, {@code BackfillPlan} compares the signatures and
 * gives each step a {@code StateAction}, and {@code Backfill} carries that plan out. A step is
 * <em>rebuilt</em> if the backfill computes its state from empty.
 *
 * <p>A backfill becomes a full run if no step can keep its state, if saved state is damaged, or if
 * the new code fails on a record that pending batches may correct. The mode {@code auto} also
 * prefers a full run if every input is remapped and the pending batches exceed a quarter of the
 * input.
 */
package dev.deltaforge.lifecycle.backfill;
