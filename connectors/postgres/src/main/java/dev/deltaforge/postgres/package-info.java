/** The sink for PostgreSQL 15 or later, on its JDBC driver. */
package dev.deltaforge.postgres;
