/**
 * The reducers. Each saves the least state that lets it retract a row, which depends on its laws:
 *
 * <ul>
 *   <li>An invertible reducer saves one row for each key: {@link Count}, {@link Sum} and {@link
 *       Totals}.
 *   <li>An ordered or mergeable one saves all values, but reads few of them for a change. It is a
 *       {@link FinalAggregate} with a {@link TopKCombiner} or a {@link MergeTree}.
 *   <li>An arbitrary one saves all values, and reads a changed key's twice: {@link WholeGroup}.
 * </ul>
 *
 * <p>{@link PartialAggregate} and {@link PartialTotals} are the skew paths, which only the rows of
 * hot keys take.
 *
 * <p>Consecutive rows of published totals that share their first field, such as a page's terms, are
 * encoded and routed as one list. Lists get no map-side combine, so the sender takes them apart if
 * a sample shows many repeated keys (journal/lists.md).
 */
package dev.deltaforge.engine.operator.reduce;
