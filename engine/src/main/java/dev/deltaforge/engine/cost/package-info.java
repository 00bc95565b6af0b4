/**
 * What a run will cost, done either way. Costs are counted in the bytes of input that could be
 * mapped in the same time, so that they hold on any machine.
 */
package dev.deltaforge.engine.cost;
