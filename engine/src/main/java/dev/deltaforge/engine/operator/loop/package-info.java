/**
 * Keeps a loop's result exact by the differences between its rounds.
 *
 * <p>A key's value in a round follows from its base and from its <em>inbox</em>, which gathers what
 * the values of the round before sent along the edges. A loop saves bases and edges once, and for
 * each key and round only how the inbox differs from the round before. So a settled key costs
 * nothing. Values are not saved, since one call gives any of them.
 *
 * <p>Each {@link dev.deltaforge.engine.operator.loop.Round} is a stage, and sends how this run
 * changes those differences. A run cannot read its own writes, so the rounds hand each touched
 * key's changes on from one to the next. They also send them to the {@link
 * dev.deltaforge.engine.operator.loop.LoopResult}, which alone saves rows and has results.
 */
package dev.deltaforge.engine.operator.loop;
