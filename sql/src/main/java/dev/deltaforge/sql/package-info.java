/**
 * Compiles SQL to a job. {@code Script} reads each {@code Statement}, and has the {@code Catalog}
 * check its query with Calcite. The {@code Planner} turns that into steps that the public API has,
 * and {@code Modules} writes those as Java.
 */
package dev.deltaforge.sql;
