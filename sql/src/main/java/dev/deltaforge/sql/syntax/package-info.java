/** Reads statements, and has Calcite parse and check their queries. */
package dev.deltaforge.sql.syntax;
