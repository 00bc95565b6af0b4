/**
 * The sink for PostgreSQL 15 or later, on its JDBC driver.
 *
 * <p>The sink knows its tables by their comments and the constraint {@code deltaforge_version}, and
 * keeps its own version in a table {@code deltaforge_…}. A key that is optional, fractional, nested
 * or longer than about 2,700 bytes gets a plain index instead of a primary key. PostgreSQL cannot
 * hold U+0000, so that becomes U+FFFF and {@code 0}, and U+FFFF itself is doubled.
 *
 * <p>When its fields change, a table is altered while its readers wait, but never rewritten, since
 * open snapshots would find no rows in it. A table that leaves the job is dropped, or only emptied
 * if it has grants or policies.
 */
package dev.deltaforge.postgres;
