/**
 * The four kinds of reducer. Each is a type of its own, so that a job shows what a change will
 * cost. {@link dev.deltaforge.api.reduce.Reducer} gives their laws, and {@link
 * dev.deltaforge.api.reduce.Reducers} has the usual ones.
 */
package dev.deltaforge.api.reduce;
