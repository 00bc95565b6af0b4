/**
 * Compiles SQL to a job. {@code syntax} reads a statement, {@code plan} turns its query into steps
 * that the public API has, and {@code code} writes those as Java that calls {@code runtime}.
 */
package dev.deltaforge.sql;
