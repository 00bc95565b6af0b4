/**
 * The delta algebra. An {@link dev.deltaforge.engine.operator.Operator} takes a sorted change to
 * its rows, looks at what it saved before, saves the change, and passes on the change to its
 * results. A full run is the same from empty state.
 *
 * <p>Invariant: an operator takes back only results that the last version had, and adds only
 * results that the next one has. So a job's functions never see a row that no from-scratch run
 * would show.
 */
package dev.deltaforge.engine.operator;
